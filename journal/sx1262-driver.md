# A driver for a physical radio, without the radio

**Decision.** One real-time thread drives an SX1262 over `spidev` and the GPIO character device. Semtech's C driver checks its bytes, a model of
the chip checks its timing, and a self-test at each start checks the host. `[radio]` gains `frame_gap_us`. No hardware was tried.

## The frame gap

The contract had no gap between one radio's frames, and 18% of all frames followed their sender's previous one within 1 ms. With a real gap of
500 µs and the default table, the design study left 53% of the entries uncommitted.

| Option | Result |
|---|---|
| Pad only between two windows of one sender | Not built. Owner windows and lent windows of one node also meet, and the layout fills gaps out of order. It gains nothing while the gap is below the turnaround, as on this chip (700 against 1,000 µs). |
| The guard is at least the gap | Chosen: one term in `get_guard_us`. Runs with the default of 0 are unchanged. |

The medium loses the later frame, but keeps it on air. Dropping it would have weakened a babbler, and made the result depend on the order of the handover.

## Timing

The chip has no transmit timer, so the thread sleeps until 500 µs before each deadline and then polls. A frame that is over half of `jitter_us` late
is dropped, because it would destroy the next window. A received frame is dropped if it was read so late that the edge's timestamp may belong to an earlier frame.

The self-test must not transmit: there may be no antenna, and it has no window. A reception with a timeout stands in. Its command is as long as
`SetTx`, and its edge comes after a known time, so one trial has both errors that `jitter_us` bounds. On the modelled host (wake-ups within 390 µs,
25 µs per transfer, SPI at 10 MHz) it needs 888 µs of turnaround, 649 µs of gap and 51 µs of jitter. At 4 MHz it refuses the table.
It cannot see the demodulator's delay, which would act like extra distance.

## The model on the medium

The chip transmits at once, but the medium needs each frame 15 ms ahead.

| Option | Result |
|---|---|
| Run the model in real time, slowed down | Not built. A stall of 10 ms must shrink to 200 µs, so 30 s of channel time would take 25 minutes. |
| Let the medium accept frames without a lead | Not built. It changes the medium, and its only slack is the shortest frame. |
| Delay the antenna by 15 ms | Not built. It acts like a distance of 4,500 km. |
| A virtual clock that runs up to 21 ms ahead | Chosen. Host load does not change the modelled timing. |

Its cost: a frame that ends within 21 ms before the node's own is read out of order, if the chip was listening then. So the race for the chip's one buffer is
covered only by the test on the virtual clock alone: 3,000 frames at exactly the table's limits, of which none is lost.

31 real processes at 10 entries/s and 30% loss, seed 91001, on the table 1000/400/700 without a duty limit:

| Driver | Entries, late | p50, s | p99, s |
|---|---|---|---|
| The medium's own | 1,501, 0 | 3.4 | 4.8 |
| SX1262 on the model | 1,501, 0 | 3.5 | 4.8 |

## Semtech's driver

The crate with its source needs CMake and libclang, and binds no GFSK function. So a script compiles three of its C files with `cc` and prints the
transfers, and a test compares them with the driver's. The modem's setup is Semtech's own sequence, with both workarounds. The order of the other commands is ours.

## What failed

The first cluster never became ready: the virtual clock starts below zero, and a subtraction from the deadline `i64::MAX` overflowed. The tests of the model alone start at 0.
