# The row model expected every batch to end after 16 rows

**Found by** a model acting as tester: rows took 2.14 bytes per entry in large batches, and 2.04 in small ones.

**Cause.** Nodes keep the first 16 rows of each batch for training, and the statistics took each such part for a whole batch. The only sample for rows 16 to 63 was therefore an end,
and every visit there cost an escape.

**Fix.** The codec owns that limit. From row 16 on, the end has a fixed probability that falls with the row count. Statistics would not do, since a light load has no long batch to learn from.
`long_batches_stay_near_their_entropy_after_short_or_truncated_training_batches` tests both kinds of training.

**Cost.** Radio format 5. No stored format holds coded rows. [cheaper-large-rounds.md](cheaper-large-rounds.md) has the gain.
