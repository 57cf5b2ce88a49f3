# Waking the core on time

## Problem

The core emits a frame about 22 ms before its start, and the medium drops a frame that arrives less than 15 ms before.
That leaves 7 ms for the wake-up, the core's work and the datagram. 150 processes share one machine, so polling is out.

## Options

| Option | Result |
|---|---|
| One thread that blocks in `recv` with the next deadline as its timeout | A 13 ms `SO_RCVTIMEO` returned 5.8 ms late at the median and 9.8 ms at p95, since it is rounded up to scheduler ticks. A high-resolution sleep in the same loop was 0.14 and 1.2 ms late (100 samples each). A blocked `recv` also cannot be woken for a submit or a finished sync. |
| The core as a task on the HTTP runtime | Not built. A large reply or a cold disk read would delay a frame. |
| A core thread fed by channels | Not built. Each frame would cost two wake-ups, and a node receives about 40 a second. |
| The core behind a mutex, called by the thread that has the input, with a timer thread on a condition variable | Chosen: one wake-up for each frame and each timer. |

## Measurements

150 processes with a year's state each, 30% loss, 40 entries/s with Zipf-distributed depots. The 32-core machine was
oversubscribed by other work in all three runs.

| Run | Load average | Median node's CPU | Busiest node's CPU | Windows missed or late | Submits refused |
|---|---|---|---|---|---|
| 6 minutes | 56 to 76 | 0.95% of a core | 1.9% | 1,546 beside 25,464 frames | 15% |
| 5 minutes | 91 to 135 | 0.82% | 1.6% | 3,252 beside 27,638 | 11% |
| 1 minute | 61 | 1.07% | 2.3% | 509 beside 8,895 | 0% |

The missed windows looked like a fault of the driver, so the third run added the `timer_lateness_seconds` histogram and
an unrelated process that only sleeps 20 ms at a time. 90% of the node's timers fired within about 2 ms and 98.7% within
16 ms; the sleeping process had p90 1.6 ms and p99 15 ms. The host's scheduler therefore explains most of the lateness.
These runs say nothing about commit latency on a machine with free cores.

`nice -n -15`, used in the last two runs, did not help. The kernel had autogroup scheduling on, under which a nice value
does not count against processes in other autogroups.
