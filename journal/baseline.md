# The baseline, and the nightly run since

The tag `baseline` is commit 35b1585, the first at which the nightly run was right. At the medium size, on 16 nodes
of one thread on 16 cores of an idle AMD EPYC with AVX2, it took 26.9, 27.7 and 34.5 s. In the median run the phases
were: fill 0.12, sweep 4.72, lookup 5.74, column 1.03, patch 15.3, reduce 0.69.

| commit | seconds | what had changed |
|---|---|---|
| 88e0076 | 12.7 to 14.1 | stencil rows vectorise; calls that name one block run together |
| 3382a10 | 6.6 to 7.7 | replays, windowed calls, the second cost model, hot blocks gathered from one copy |
| 50c1ab3 | 6.0 to 6.8 | deeper stencil passes; a shorter path for a remote read |

Each row is from another machine of the same kind. Only the last was alternated with the baseline.
[Batching](batching.md) and [the stencil](stencil.md) have the steps in between.

## The wrong guess

We planned for a run bound by the disk, with time to spare on the processors, and so spent that time freely: on a
heavier encoding, on messages that pass through both nodes, and on a general path for every element. The encoding
did better than expected, a third of the field's size, and the disk stopped mattering. Expert MPI needs 46 seconds of
core time in all, and Tarn about 90, so no tuning of saves can close the gap at this size. At the large size, where
MPI outran the disk, Tarn was ahead in the one run that we made.

To be 1.5 times as fast at the medium size, Tarn would have to fit in 31 core-seconds. We would next give workers
buffers shared with their node, to take two of the three socket hops out of every message, and send abandoned
iterations to their data.
