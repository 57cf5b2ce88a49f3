# A large import was slower than under release 0.3.0

**Found by** a measurement during [the redesign of the import](import-stated-facts.md): 15,000 issues took 128 s against 90 s, with a development build against a release build.

It no longer shows. Each run imported undated issues with ids through the command, at a new cluster of four nodes, and then repeated that file. The two optimized builds ran side by side on a shared host with 32 cores.

| Rows, and the host's load | First import under 0.3.0 | Now | Repetition under 0.3.0 | Now | The node's CPU time under 0.3.0 | Now |
|---|---|---|---|---|---|---|
| 10,000, at 21 to 52 | 81, 91, 96 s | 51, 58, 68 s | 5.5, 5.1, 5.3 s | 5.5, 5.8, 5.9 s | 16, 17, 19 s | 26, 21, 25 s |
| 19,000, at about 100 | 186 s | 167 s | 10.6 s | 12.4 s | 41 s | 51 s |
| 5,000, at about 190 | 73 s | 78 s | 3.8 s | 3.4 s | 12 s | 15 s |

The node still spends a quarter to two thirds more CPU time. A profile of 20 s had no function above 7%, and a third of its samples in the storage thread, so nothing was changed.
