# A form said "Nothing was recorded" about an entry that was booked

Found by a model acting as tester, in Chromium on four nodes, in an unreleased change: [the log of submitted forms](bug-office-forms.md).

A clerk submitted a receipt, and a second tab opened during "Checking…". That tab replayed the log and booked the receipt. The first tab then
asked whether to enter it again, answered Cancel with "Nothing was recorded", and let the clerk change or discard the form.

A tab cannot tell whether the writer of a log record still runs: Web Locks need HTTPS, and a phone's background tab answers no message.
So the form now checks whether its record is still its own. If another tab has replayed it, the form closes, and the entry's card shows the result.
That entry is still sent without the form's warnings.

The test is "closes a submitted form that a second tab has queued, and asks no question about it" in `tests/console/documents.test.js`.
