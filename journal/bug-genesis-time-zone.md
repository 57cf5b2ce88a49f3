# A catalog without a time zone used UTC, and monthly periods differed from the manual

Found by a model acting as tester. A ledger whose hosts were all at UTC+14 judged expiry and periods by yesterday's date, because `utc_offset` had a silent default.
`genesis create` now refuses a catalog without it unless the host is on UTC, and prints the zone. Requiring the key everywhere would have broken catalogs that are right.

A period of `period_months` starts on the 1st of a month, while the manual said that it runs from the start date. The rule is what running ledgers rely on, so the manual
and the help now state it, and `genesis create` prints when each ration first renews.

`genesis_needs_a_time_zone_unless_the_host_is_on_utc` shows both.
