# A deleted or restored `node.airtime` granted airtime

**Found by** a model that designed the [duty budget](duty-budget.md).

**Cause.** The file's absence meant that half of the budget was left. So each deletion, and each backup of the key's directory, granted 22.5 s.

**Fix.** Only a file that holds its own inode number and creation time grants the budget, as with the vote record. Each change empties the old file and renames a new one over it, so no copy or hard link is valid afterwards.
A missing file is created with the budget only beside a founding marker, or beside the database of an earlier release.

**What no node can see.** An image of the whole disk has the same bytes as that disk after a power cut. Booting without a budget every time would cover it, but after a blackout no node could lead for minutes.
A `duty_limit_percent` of 100 is the operator's statement that the band has no limit. The SX1262 driver defaults to 10, and refuses more in the European band.

**Tests.** `deleted_or_restored_file_grants_no_airtime`, `airtime_budget_is_in_the_status_and_a_power_cut_does_not_refill_it`.

**Cost.** A node whose key directory was restored starts without airtime: by calculation it votes after 2 s, and stands for the lead after 155 s.
