# A scheduled end of daylight saving time put every depot on the previous date

**Found by** a model acting as tester, on real nodes.

Officers scheduled `set-utc-offset` one hour back. It applied at midnight, after which every clock showed 23:00 of the previous date.
Each depot then doubted the ledger's date, refused a count and asked its clerk for the date. The clocks would have agreed again an hour later.

**Fix.** From rule version 5, the ledger keeps the offset that an operation with an effective date has replaced. `Ledger::get_local_date` does not return to the previous date once that offset has reached the new one, so the new date has 25 hours.
A change without a date keeps no such record, because it may correct a wrong offset, and the depots must then report the earlier date.

**Test.** `scheduled_utc_offset_does_not_return_to_the_previous_date`.

**Cost.** One record in the state. The console and `import` still convert a time with the catalog's offset alone, so in that hour they take a clock to show the previous date.
