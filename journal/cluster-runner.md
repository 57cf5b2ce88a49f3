# Running scenarios on real processes

## Problem

`cluster run` must write the same record as the simulator, with no time rounded by polling, and show whether the
simulator's figures hold once signatures, syncs and scheduling take real time. `demo` must do the same on two cores.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the medium runs | In the runner's process | A child process would need partitions, power cuts and true time on its socket, where a node could reach them. `slotledger medium` runs the same server for deployments. |
| Commit times at nodes | Each node appends its wall time after the block's sync; the runner converts it | Polling 150 nodes rounds times up and costs more CPU than the nodes use. |
| Commit times at clients | One blocking request per depot, for its oldest pending entry | One request per entry needs 400 threads or an async client. A depot's entries commit in order, so the others answer at once afterwards. |
| The client's history | SQLite, in memory or in a file | A height file needs its own locking, and cannot hold the height before each id's first try, which a repeated `submit --id` needs. |
| Free ports | A random run below the ephemeral range, reserved by holding the UDP ports of the same numbers | Checking and releasing the TCP ports came first. Two demos that started together chose overlapping runs, and both failed. |

## What real processes found

**150 nodes never committed height 1**, although the simulator did at 16 s and seven real nodes worked. The first block
holds 150 signed boot entries, and the leader took 270 ms to verify them. It derived its plan's start from the time before
that work, so every copy of the directive was late; followers saw a silent leader and elected the next, every 10.6 s. The
simulator charges nothing for CPU time and cannot show this. The leader now decides in one timer call and signs in the next,
with a fresh clock. Height 1 then committed at 17 s.

**A wrong guess.** The first full runs (97962e5) missed the 450 slots that the simulator kept, and I suspected the
processes. Only 0.07% of frames were late, though, and the simulator missed as well with other seeds: with seeds 2 to 5 the
maximum in `burst` was 35 to 50 s, against 20 s with seed 1. The cause was in the protocol: a node that missed one block
deposed the leader and then ignored the transfers that would have helped it. One simulator seed is no reference for a tail.

**Other load on the machine matters.** With a load average of 42 on 32 cores and ordinary priority, 1.2% of frames were late
or missed and the p50 of a short `burst` rose from 8.5 to 11.2 s. `nice` changed nothing, because the kernel's automatic
groups share the CPU between terminal sessions (`setsid`) first. At load 110, `demo` lost 6% of frames and needed 115 s for the first block.
The runs below therefore use `chrt -r 1`.

## Real processes against the simulator

150 processes at time scale 1, three scenarios at once on a shared 32-core virtual machine, one run each. Latency in seconds
as p50 / p99 / maximum; the promise is a maximum of 45 s.

| Commit | Scenario | `cluster run` | `sim`, seed 1 |
|---|---|---|---|
| 97962e5 | `burst` | 8.9 / 16.0 / 50.7 | 8.6 / 13.0 / 19.5 |
| | `silent` | 9.4 / 32.8 / 46.1 | 8.7 / 14.4 / 20.6 |
| | `sudden_crash` | 10.4 / 57.1 / 78.6 | 9.1 / 17.8 / 20.1 |
| 30ddf8d | `burst` | 8.7 / 13.8 / 28.4 | 8.4 / 12.4 / 19.6 |
| | `silent` | 8.8 / 14.7 / 22.8 | 8.6 / 14.3 / 23.1 |
| | `sudden_crash` | 10.7 / 38.4 / 87.1 | 10.0 / 36.5 / 47.1 |
| 9c94e2a | `burst` | 8.5 / 12.8 / 20.8 | 8.4 / 12.4 / 16.5 |
| | `silent` | 8.7 / 13.2 / 20.9 | 8.4 / 12.8 / 18.8 |
| | `sudden_crash` | 9.9 / 17.3 / 24.7 | 9.2 / 17.4 / 29.2 |

At 30ddf8d the 49 restarted nodes needed 208 s to catch up at peak load, and their own entries waited for that.
[polled-core.md](polled-core.md#real-processes) has the current runs.

## Eight cores

At 28cefb4, each scenario ran on an otherwise idle 8-core virtual machine, at time scale 1 and ordinary priority. Both
runs kept the promise, but missed the simulator's figures by far more than 10%:

| Scenario | `cluster run` | `sim`, seed 1 | Late frames | CPU time that the hypervisor took |
|---|---|---|---|---|
| `burst` | 10.6 / 23.6 / 38.3 | 8.1 / 11.9 / 19.4 | 1.2% | 3.2% |
| `silent` | 10.6 / 25.7 / 39.8 | 8.3 / 12.0 / 17.3 | 0.4% | 0.8% |

The nodes used under 1.5 cores in all. The likely cause is that all of them verify each directive at the same moment: 150
verifications of 1.7 ms take 32 ms on eight cores, and a node has about 7 ms to spare before its window. That was not
isolated from the priority and the hypervisor, and the runs were not repeated at a later commit.

`sudden_crash` failed there, because a restarted node found its HTTP port in use. That machine's ephemeral ports start at
16384, within the automatic range of 10000 to 32000. On such a machine, give a `--base-port` below the ephemeral range.

## The demo's time scale

A node uses about 1% of a core, so 150 would fit on two cores at scale 1 on average. But all of them verify each directive at
the same moment, and all verify the first block's 150 signatures. `demo` pinned to two cores, one run each:

| Time scale | First block | Late frames | p50 / p99 |
|---|---|---|---|
| 0.5 | 74 s | 3.4% | 11.9 / 18.1 s |
| 0.35 | 53 s | 2.1% | 13.8 / 20.0 s |
| 0.25 | 17 s | 1.2% | 10.6 / 14.9 s |
| 0.19, its own choice, at a later commit | 20 s | 0.6% | 9.3 / 14.5 s |

So `demo` reserves the time of 40 verifications per node and second, about four times the mean use. It times a verification
on all cores at once: the scale that a single thread chose on one machine varied between 0.21 and 0.34. The last run above
took 6.5 minutes of wall time.

## Scheduler hints

The leased core met the same problem on eight cores, although they were over 80% idle. All nodes check each plan at the same
moment, and the timer threads wait behind those checks: 1% of the timers fired over 8 ms late, which is all their slack.

The first 135 s of `counter`, with 150 processes at time scale 1 and ordinary priority, on four 8-core virtual machines.
The hypervisor took 1 to 4% of the CPU time on A and C, and almost none on B and D.

| Commit | Scheduling | Machine | p50 / p99 s | Late frames, of about 9,000 |
|---|---|---|---|---|
| 1c4703c | `sim` | | 7.6 / 12.1 | |
| | Default | A | 9.5 / 14.1 | 113 |
| | Worker at nice 10 | B | 8.1 / 10.8 | 2 |
| | Hints: `SCHED_BATCH` for the worker, a 0.1 ms slice for the timer, the receiver and the medium | C | 8.1 / 11.0 | 2 |
| | Both | D | 8.1 / 11.1 | 0 |

The hints were chosen. A nice value would leave the worker a tenth of a core beside any other busy program, and votes wait
for the worker. Neither hint was measured alone, nor on a kernel before 6.12, which ignores the slice.

That table overstates the gain in latency, because the machines differ. One run of each version on the same machine, at
9b81fe0, where `sim` gives 7.2 / 9.8 s:

| Machine | Default: p50 / p99 s, late frames | Hints |
|---|---|---|
| B | 8.0 / 11.2, 60 | 8.1 / 11.0, 0 |
| C | 8.1 / 11.4, 90 | 7.9 / 10.5, 3 |
| D | 8.1 / 11.2, 48 | 7.9 / 10.7, 1 |

So the hints remove the late frames, and real processes stay 7 to 12% slower than the simulator, which charges no CPU time
by default. Whole scenarios ran only without the hints, at 0c47331, one run each:

| Scenario, seed | Real p50 / p99 / maximum s | `sim` | Late frames |
|---|---|---|---|
| `counter`, 9101 | 9.0 / 14.9 / 19.6 | 8.2 / 12.3 / 14.5 | 0.6% |
| `churn`, 9102 | 12.4 / 30.4 / 39.1 | 9.7 / 19.3 / 30.1 | 1.0% |
| `counter_mixed`, 9103 | 15.2 / 49.6 / 52.2, which misses the promise | 14.5 / 36.7 / 38.3 | 0.7% |
| `counter`, 9101, at 1c4703c | 9.1 / 18.4 / 28.2 | 7.6 / 11.3 / 15.8 | 0.9% |

With the hints on 9b81fe0, cut to 290 s with load until 240 s:

| Scenario, seed | Real p50 / p99 / maximum s | `sim` | Late frames |
|---|---|---|---|
| `counter`, 9101 | 7.9 / 10.8 / 15.1 | 7.4 / 10.1 / 13.1 | 0.04% |
| `churn`, 9102 | 9.3 / 17.1 / 21.1 | 8.6 / 15.1 / 20.3 | 0.02% |
| `counter_mixed`, 9103 | 11.6 / 27.1 / 27.1 | 10.2 / 16.9 / 17.7 | 0.03% |

In these, a node used 0.9% of a core on average, and at most 25 MiB.
