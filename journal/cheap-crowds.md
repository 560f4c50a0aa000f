# Making a crowd cheap

## The problem

From 9ccf3457 to 3cbda2d2 (0.6.0), the 20 programs of `./run bench users peak` came to save 45 cycles and not 110, and small loops beside them took 158 ms and not 57.
On 128 machines, others' turns were 33 to 66% of a nightly run's time. [classes.md](classes.md) has the design that this builds on.

## The cause

Profiles of the nodes' cores showed workers' event loops taking 9 to 11 s of 36, where 0.5.0's took 5.5. Half of their wakings came from **300e1b9e**, "Measure where each launch's and save's time goes":
every worker with a launch sampled its threads 50 times a second and read `/proc/stat` ten times, even while it was held. A node has 40 such workers.

These are three runs of `peak` on 3cbda2d2 with parts switched off, as four clusters side by side on an idle machine, with folders in memory:

| switched off | cycles | a small loop's median, ms | its 99th percentile |
|---|---|---|---|
| nothing | 37, 31, 54 | 196, 176, 140 | 728, 511, 417 |
| the sampler | 60, 50, 83 | 71, 126, 80 | 339, 472, 319 |
| runs' records, and lent tiles | 46, 33, 49 | 126, 228, 131 | 371, 819, 413 |
| all three | 66, 58, 65 | 90, 113, 99 | 690, 321, 341 |

So the sampler is the largest cause, but not all of it. 9ccf3457 was not run on that machine.

An older trap multiplied it. A client whose loops are late looks heavy, and its workers then had niceness 10 for life. That befell 9 of 20 clients in one run, which is why the median jumps between 50 and 250 ms from run to run.

## What each change gained

These are single runs on a busy machine, so most count processor time.

| change | gain |
|---|---|
| A held worker samples as it is let go, and one between loops hardly at all | its sampling took 2.9 s of 36, and then 0.7. Event loops took 11.2, and then 7.7 |
| The node counts a light worker's files only once it has run | 2.0 s, and then 1.05 |
| A worker gets nicer only after 0.1 s of processor time under a heavy load | no client was lowered. Small loops went from 65 and 385 ms to 42 and 124, together with the next row |
| A program counts towards the three at once by its *appetite*: its processor time in a second that it is not held, over a third of the largest | beside five programs of ceaseless small loops on the same three cores, others' turns went from 48% of a scattered step to 41%. Those took a quarter as much as the nightly run each, so they rightly still count. Not timed among many machines, for which it is meant |
| A new worker is taken to want half of the memory, and not all | as a reserved run started, the 19 others had spilled for half a second on half of the cores, with 5 GB free. Its first loop took 1.1 s, and then 0.55 |
| A loop's time counts against its leeway while it is not held too | held programs' bodies took 10 to 25% of the cores in a reserved run's first 2 s, and then 0 to 4% |
| A held launch's rounds, spacing and requests for tiles wait for its release, or 2 s | held event loops took 8% of the cores, and then 3% |
| A program doesn't queue for memory until it has been heavy for a tenth of a turn | a loop of 1.5 s beside ten long programs had not ended after 25 s, and now doesn't wait |

The fifth to seventh were built together, and are told apart by the threads that each affects.

## Together

These are three runs each of `./run bench users reserved peak`, in turn, on an idle machine of 32 cores. The new code is 2acbb6f6.

| | 3cbda2d2 | new | target |
|---|---|---|---|
| cycles saved in `peak` | 43, 37, 55 | 63, 71, 62 | 130: **missed** |
| a small loop's median, ms | 212, 183, 146 | 30, 31, 33 | 50 |
| its 99th percentile | 717, 631, 363 | 102, 89, 79 | 200 |
| a reserved run, over its time alone | 1.64, 1.57, 1.61 | 1.14, 1.44, 1.32 | 1.25: **missed** in two of three |
| a read's median while the 20 programs start, ms | 5.6, 6.8, 3.6 | 23, 10, 57: **worse** | |

The last row was not looked into. A guess is that the new programs' workers now keep niceness 2 for longer.

On 128 machines with `--memory 400M`, a reserved nightly run took 100.5 s beside 19 programs that ran from other machines, and 113.2 s alone just before. That run alone was slow, as its fill ran twice.
Other builds took 93 to 108 s alone on that fleet, so the ratio is at most about 1.1, for a target of 1.3. It is one run, and 0.6.0 was not run so. The lines were the same, and no span of over 1.5 s lost time to turns.
Of the 19, two saved cycles, and the others waited for memory. Some workers were pre-empted.

## Are turns out of step?

Slots go by the wall clock, and one that is open at some pace is so at all higher ones. So a program runs at the lowest pace that any node gives it, and the rest of its slots elsewhere are wasted. Likewise it waits for memory
if any node says so: on 128 machines, a small program's stencil was done on nine tenths of them after 1.7 s, and on the last after 70. Such a program now has no appetite on the nodes that let it in, and so takes little of the others' time there. It still has its memory.

## What lost, or was left

- Three more economies were tried in one noisy run each: timers stretched by the pace, rarer upkeep, checks and records, and two programs at once. They seemed to cut overhead by up to a third, which is within that machine's noise, and were not kept.
  A careful comparison was void, as the benchmark passes no `TARN_` variable on to its nodes.
- Giving a small program fewer nodes was not tried. Its blocks lie on all of them, so that would be another way to move work.

## What stands in the way

In `peak`, bodies and saves have only 14 s of the nodes' 36. The nodes take 12.5, with the clients' 900 calls a second, and workers' event loops 7.8, against 5.5 in 0.5.0. Of that difference, the largest known part is answering rounds: 0.85 s against 0.17,
half of it in checking that no library has changed. And the count is what remains after the start, which has grown: with 20 programs at once, the first stencil ended after 5 s in one run, against 2 in 0.5.0.
