# Entries that cross a count

**Problem.** A count sets the stock to what is on the shelf. An entry that describes an earlier time then repeats a part of
that correction. Stored blocks must keep their results, so the node refuses such entries at admission, and execution is unchanged.

## Late issues and dated rows

The first rule refused an entry only if later counts had found more than half of it missing. The size of the difference is
irrelevant: a count that follows a handover includes it, and a smaller shortage only shows a second error. A late issue of 20
after a count of -10 left the book 20 below the shelf, and so did one after a count of +490. Now any difference on a later date
is a conflict. Entries have no time of day, so on the same date a shortage is a conflict and a surplus is not.

The node knows when a count was booked, not when it was taken. That refused a file of past records that starts with its opening
count. `import` knows the rows' dates, so it checks those late issues itself and sets `ignore_later_counts` for them.

A reversal keeps the threshold of one half. Goods that return after a count are a legitimate reversal, and a mistyped
receipt whose excess the count found is not, but both are the same entries.

## Book quantities

A count with `book_quantity` replaces the counts since the ledger last showed that figure. The state keeps 16 ranges of past
quantities for 35 days after a count. Two wrong results remained: a figure from before an older count, and one that falls
between two quantities of a joined range. Both applied a difference twice.

| Option | Verdict |
|---|---|
| Exact quantities in the state | Unbounded, and needs a new rule version |
| Refuse whenever the state is uncertain | Refuses a console's count if one issue commits meanwhile and the last count is 36 days old. Kept as the fallback for a node without the history. |
| A `book_height` in the request | Exact, but spreadsheets and existing programs have none |
| Search the node's stored movements backwards | Chosen. The count is admitted only if execution would replace exactly the counts that the search crosses. |

The search ends after 50,000 entries, which bounds a request's time. A figure that the ledger showed both before and after
a count means the later time, unless it is the book quantity of a count of the last 7 days; then it is refused as ambiguous.
`every_admitted_count_gives_the_physical_stock` compares random readings and counts with a model of the shelf.

`bug-count-corrects-twice.md` describes the rules that replaced the threshold, the same-day exception and this search's end.
