# Entry search, effects and days of cover

## Problem

A reply had an entry's request and outcome only. The console therefore showed a reversed issue as applied, and could not name
picked lots, transit losses or count differences: these exist only in an execution's movements, which the node discarded.
There was no search and no figure for days of cover. The limits are 300 ms and 64 MiB on a year of history.

## Options

Only the chosen option was built, so the others have estimates and no measurements.

| Option | For | Against |
|---|---|---|
| Scan submissions and blocks for each query | No format change | 4 million rows for one card; movements need a replay from a snapshot |
| A separate index database, fed by a thread that executes each block again | Off the votes' sync path; a rebuild gives old entries their movements | It lags the ledger, so a reply could omit a reversal that its height includes; a rebuild holds a second state |
| Index every depot's entries | Valley-wide search by card | Over five times the random page writes on every SD card; reports answer that question from an archive |
| **Derived tables for the own depot, in the block's transaction** | A reversal is visible exactly at its height | Each transaction writes more pages; entries of 0.1.0 have no movements |

Days of cover use one row for each depot and date, so the overview reads 4,500 rows. The rows are not pruned, because the oldest
date tells for how long the node has observed issues: with pruning, a monthly distribution on the window's last day would
count as one day's use.

The migration sorts the keys once instead of inserting them in random order through a 1 MiB page cache.

## Measurements

On the generated year, 200 requests of each kind from a cold page cache, on a machine at a load average of 50 to 80:

| Request | Median | Maximum |
|---|---|---|
| Overview | 12 ms | 40 ms (76 ms in an earlier run) |
| Search by card | 10 ms | 60 ms |
| Search by item; by number | 4 ms; 1 ms | 16 ms; 6 ms |
| Search by an id prefix with 15,000 matches, first version | 169 ms | 1,835 ms |
| The same, limited on the index | 16 ms | 52 ms |

The first version sorted in a subquery without a limit, and read the row of every match. The directory
grew from 1.49 GB to 1.77 GB; that includes larger blocks with printed cards and salts. The migration took 49 s and 48 MiB,
measured on the same directory with the derived tables dropped.

## Slow readers

512 clients that requested 1,000 submissions each and read nothing took the node to 334 MiB. A write timeout alone frees the
connections but not the peak, since all replies are built before the first timeout. Streaming every reply would hold a read
transaction, or an old state, for each slow client. So a finished reply is charged to a byte budget until it is written, and
replaced by a 503 if that is used up. One token gets a third of the budget. The timeout is a minimum rate rather than an idle
time, because a client that reads a byte now and then is never idle.
