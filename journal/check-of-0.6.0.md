# An independent check of 0.6.0

A model that wrote none of the code extended the promises' kit, and ran it on four cores of its own. **It found no loss, wrong answer or hang.**
Two steps failed needlessly, and some legs broke limits on waiting. Each run is below, and none was repeated to make it pass.

The kit had [a hole](hole-in-the-promises-kit.md), so its verdicts on models are weaker than they say.

## What the kit gained

- **Callers** whose results are compared, bit for bit, with a serial copy: lines, tiles, temporaries, scans, selections, sorts, scattered minima and maxima, resident steps,
  long scattered loops and stencils beyond memory. They run alone, in steps, in inner steps that throw, and in chains, under a drawn `TARN_POLICY` and `TARN_LOTS`.
- **Rivals** that extend an array of days and work along those, in C++ and lazy xarray, and jobs that are refused, accepted and forgotten.
- **Slow spells:** a node crawls, has a rival, a narrow link, stolen time, late reads or late syncs. Meanwhile it or another is killed or emptied.
- **New keys.** Five new legs end with a `tarn rekey` that is killed and run again. The old key must then fail, and the last reading must find everything.

The new legs are `novel` (ample memory), `beyond` (24 MiB), `spells`, `resumes` (one loss after another) and `meets` (growth, drains, backups and a full disk).

## The runs

| commit | seed | legs | faults | result |
|---|---|---|---|---|
| e9301596 | 94001 | the standard pass | 57 | holds |
| | 94002 | the standard pass | 73 | holds |
| | 94101 | novel, beyond, spells | 34 | holds |
| | 94102 | fulls | 14 | **D2 and D69 broke** by a wait of 16 s. Another was 47 s |
| | 94103 | flurry | 93 | **D2 broke** by seven waits of 15 to 25 s |
| | 94104 | resumes, meets | 104 | holds |
| | 94105 | features, growth, saves, splits | 65 | **D2 and D71 broke** in growth, by five waits of 16 to 26 s |
| | 94106 | fulls, with no fault | 0 | holds, but calls waited up to 14 s |
| | 94107 | fulls, with 512 MiB | 14 | **D2 and D69 broke** by a wait of 23 s. Another was 26 s |
| | 94108 | spells, beyond: mostly stencils and dense loops | 34 | holds |
| | 94109 | crowd, turns, classes | 49 | holds |
| | 94110 | beyond: only work along days | 25 | holds |
| | 94112 | spells, beyond: stolen time, late disks and refills | 26 | holds |
| | 94113 | novel: rival transfers and jobs, with `TARN_POLICY=program` | 25 | holds |
| | 94114 | beyond: with lazy xarray | 24 | holds |
| 5ef4db58 | 94003 | the standard pass | 75 | holds |
| | 94115, 93008 | syncs: only slow disks | 3, 6 | holds. The longest waits were 7.6 and 9.0 s |
| | 94116 | beyond, resumes | 124 | holds |
| | 94117 | meets, novel | 43 | holds |
| 114c957a | 94118 | novel: repeated loops on the workers, with plans | 22 | holds |
| | 94004 | the standard pass | 59 | holds |
| | 94005 | all five new legs | 157 | holds |
| | 94119 | the nine other legs | 146 | **D1 broke** in classes, by the error below. **D2 broke** in flurry, by a wait of 15.2 s |
| | 94120 | classes: only models, under resets and kills | 69 | **D1 broke** by the same error |

Only the last five rows have the plans that came back. Legs with under 1 GiB have no limit of 15 s, and calls in the new ones took up to 20 s while a majority served. Later commits were not checked.

## A needless error

Under repeated losses of workers, two steps failed with "node 1 does not serve method 657". Both had an inner step that throws, and wrote nothing. That method is `DigestArray`, which a resuming loop sends to workers.

`Resumable::digest_rewritten` takes the program's ID from its workspace, which has none until its first launch. The request then goes to the node itself, whose refusal is final.
So it should need a loop that still has rewritten arrays from a lost workspace, and is the first launch of the next. Those arrays now count as changed there, which only costs the loop its sealed work on them.

With that cure and a trace, seeds 94120 and 94121 ran the same faults for 330 s each. The trace showed that case three times, and no promise broke in 284 faults. Those runs don't limit waits: while workers kept being killed,
one call took 245 s. We did not find a fixed sequence of faults that reaches the case, so the suite has no test of it.

## Whether the paths ran

A leg that holds proves nothing about a path that it never took. `TARN_REPORT=2` showed resident, resumed and planned loops, and lent tiles, in many runs, but new homes in only one loop.
Nothing reports lots, so they are taken on the word of `TARN_LOTS=always`.

- **The copy along a growing axis** was at first never made by `reduce`, as the kit's days had several blocks each. With one block a day, all 101 of the rivals' reductions in seed 94110 made it.
- **Hedges and spared copies** were counted by hardware breakpoints. Ordinary slow spells gave only 14 and 3, in seed 94108. Stolen time on all nodes, and refills from a peer that reads late, gave 74 and 75 in seed 94112.
  That is few, and it was not shown that a kill ever fell between a spared copy and its collection.

## Why calls waited

- **`fulls` waits for turns at memory, and not for the disk.** Its long loops were held back for most of their time, and 14 s were seen with no fault. A heavy worker is taken to need 32 MiB more than twice what it has
  (`node/memory_shares.cpp`), so a handful of small programs don't fit. A turn lasts a second for each 20 MB of `--memory`. So more memory can be worse: with 512 MiB, a loop of about 0.2 s waited 25 s, which is one turn.
  That code is as in 0.5.0. See [the bug's file](bugs/disks-full-in-turn.md).
- **`flurry` replays steps.** A step of 60 small loops starts again at each lost or silent worker, which came about once a second. The slowest had 11 such setbacks and 12 s of replays, and ended when the faults paused.
- **`growth` does the same on too few cores.** It has 13 nodes on these four, and one fails every 6 s. The waits were of such steps, and of Dask graphs.
- **The [last check's](check-of-slow-machines.md) waits of 14 to 17 s in the standard pass did not come again,** also with its seed 93008. The longest calls beside a slow disk were steps of over a hundred small loops, and a serial loop.
  On busier cores those might pass 15 s, but that is a guess.

## Not checked

Real power cuts, separate machines, upgrades, users' keys after `tarn rekey`, `tarn restore --job`, a `put` in a body, and sorts far beyond memory. Most runs had only a few dozen calls of each new kind under faults.
