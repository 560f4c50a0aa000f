# Where the nightly's time goes on 400 machines

## The question

The nightly has never run on the lab's 400 machines, and on 128 it did not finish beyond memory. Before the engine is redesigned: does it finish now that a
slow spell restarts nothing? How far is it from the hardware's limit, and is the rest busy machines, the last few, or waiting? One machine can't say, as
it has neither 1,600 cores nor uneven disks and links. Four machines first try the scripts, so that 400 never wait for a mistake in them.

## The run

This is commit 33ae967a, before lots, resumed loops, packed ranges and direct links. It ran on 400 virtual machines of four cores, each with one node of two threads,
1,600 MiB of field and `--memory 400M`, for two cycles (`--lat 40960 --lon 64000`).

**That is the lab's number of machines and its ratio to memory, but 0.67 TB and not 30.** These machines have 32 GiB of disk, and a share of 30 TB needs about 100.
The budget for borrowing them also ruled out a longer run. So fixed costs weigh more here than at the lab.

Their traffic goes through tunnels on their own cores, which cost 7.5 core-seconds for each GB sent and received. With all sending at once, links carried 38 to 558 MB/s,
with a median of 255. Disks wrote 0.8 to 5.1 GB/s, with a median of 2.4. Hosts stole 5% of the mean machine's time, and over half of a few machines' for tens of seconds.

| | seconds | over the limit |
|---|---|---|
| **400 machines**, two runs, with no replay | **162.2, 162.5** | **10.7** |
| the median of 50 sets of 8 of the same machines, side by side | 44.6 (34.5 to 78.4, and one unfinished at 95) | 3.0 |
| the limit | 15.1 | |

So weak scaling is 27%. The first run's build lacked the records, by our mistake, and the tables are of the second. Both printed the lines that the reference gives in 400 parts.

**The limit** is the longest of three, each for a machine's 3.36 GB-cycles, with floors of 1.15 GB of link, 4.1 core-seconds and 1.7 GB of disk for each. Those are the encoded replicas and packed records, each kernel and the codec timed alone, and one pass over the disk. The median
link needs 15.1 s. The cores need 11.3 s, for 13.8 core-seconds of work and 29 of tunnels on the 3.79 cores that are not stolen. The median disk needs 2.4 s.

### Each phase

Times count from the phase's start. The shares are of the bodies' threads on all machines, up to the 90% mark. *No core* is time in the run queue, stolen, or in page faults and locks.
`bench/nightly/machines/table.py` prints these. Phases under 2 s are left out.

| phase | began | half | 90% | last | computing | no core | disk or store | sending | waiting for others | already done | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| fill | 0.1 | 1.5 | 1.8 | 4.2 | 50% | 8% | 2% | 0% | 24%, for workers to start | 16% | slower machines: 2.2 cores stolen; a slow disk |
| stencil | 4.3 | 7.7 | 10.9 | **21.6** | 15% | 30% | 21% | 0% | 7%, for halos | 28% | slower machines, with equal work: 2.4 cores stolen; a slow disk |
| its save | 25.9 | 0.9 | 1.8 | 2.4 | 3% | 4% | 0% | 24% | 28% | 41% | the same machine, and two whose replies came with its own |
| lookups, calls and the field's sum | 28.4 | 45.0 | 45.2 | 46.3 | 18% | 12% | 2% | **30%**, for credit | **36%**, for leave to sweep | 2% | all end together, and all waited for a few with 1 to 2 cores stolen |
| sum of `hits` | 74.8 | 1.0 | 2.1 | 2.5 | 2% | 4% | 2% | 0% | 50%, for blocks | 42% | waiting: lent iterations read from a slow machine |
| the calls' save, beside the next stencil | 78.0 | 2.9 | 6.6 | 12.4 | 1% | 3% | 2% | 21% | 29% | 43% | three neighbours whose replies came together |
| stencil | 78.4 | 8.9 | 13.7 | **30.7** | 12% | 28% | 13% | 0% | 17%, for halos | 31% | slower machines, which waited for their own starved nodes; then their neighbours |
| its save | 109.2 | 1.0 | 2.5 | 5.3 | 2% | 2% | 1% | 12% | 33% | 49% | neighbours whose replies came together |
| lookups, calls and the field's sum | 114.6 | 39.7 | 40.2 | 42.4 | 20% | 14% | 3% | **27%** | **33%** | 3% | as before |

Over the whole run the mean machine's cores were **63% idle**. Its disk was 11% busy, and its link carried 42 MB/s, or a sixth of what it can.

The scattered step has no tail by these marks, since no machine is done until all are. The machines' own samples show one. In the first cycle:

| seconds into the step | what the mean machine does | idle cores | MB/s sent |
|---|---|---|---|
| 0 to 12 | scouts, and sends records | 1.6 | 38 |
| 12 to 31 | sweeps its blocks, and sends results. It starts at 200 MB/s of reads, and falls to 50 once its credit is used up | 1.5 | 41 |
| 31 to 41 | waits for the slowest machine to end that sweep | 3.5 | 6 |
| 41 to 46 | two more sweeps, for records that moved on | 3.3 | 6 |

That step also costs each machine three times what it does among 8, for the same number of lookups:

| second cycle, for each machine | bodies | worker's loop | node's loop | decoding | tunnels and the kernel's workers | all core-seconds | MB sent | MB read |
|---|---|---|---|---|---|---|---|---|
| scattered step, among 8 | 7.8 | 2.9 | 1.4 | 2.4 | 6.3 | 21.4 | 750 | 1,310 |
| among 400 | 16.1 | 11.5 | 9.6 | 5.0 | 24.7 | 66.7 | 1,380 | 1,840 |
| stencil, among 8 | 3.3 | 1.0 | 3.7 | 2.9 | 10.3 | 22.4 | 1,530 | 1,220 |
| among 400 | 3.3 | 1.3 | 5.0 | 3.7 | 13.4 | 28.9 | 1,670 | 1,380 |

### What follows from it

| where | seconds | kind | cure |
|---|---|---|---|
| the scattered steps | 89 | waiting, and three times the work | send straight to the recipient, let no slow recipient use up a sender's credit, and let no sweep wait for the last machine |
| the stencils, from 90% to the last | 28 | tail | lots, which read from any replica |
| the stencils, up to 90% | 25 | busy, mostly with replicas' traffic | fewer bytes and messages |
| saves and small sums that the next loop waits for | 16 | tail | homes that follow the work done |

## The second question

Lots, resumed loops, packed ranges and direct links have since been built, and one machine can't show what they do among many uneven ones. Do they remove the tail and the waits for credit, and
which functions make a lookup dearer there? 128 machines are the fewest on which the old routes relayed and several machines are always slow.

**They made it slower.** With 72d693fe, two cycles of the same size for each machine had not ended after 240 s, so no line was checked. This set was much worse than the 400: hosts stole 14% of the mean machine's time,
and sets of 8 took from 60 s to over 100, with a median near 84. The mean machine's cores were 57% idle.

| phase, in seconds | half | 90% | last | what happened |
|---|---|---|---|---|
| fill, in lots | 24.1 | 32.6 | 35.5 | It went into lots as some machines were slow, which some always are. Threads waited for uploads 69% of the time |
| stencil, in lots | 32.8 | 40.4 | 43.1 | The tail was gone, but bodies had an eighth of a core, and links carried 70 MB/s of 239 |
| scattered step | 38.7 | 39.6 | 42.6 | That was its third try. Two restarts with other homes had cost 15 s |
| its save, which the stencil waited for | 2.4 | 4.9 | 8.0 | |
| stencil, in lots | 25.9 | 27.8 | 30.9 | as before |
| scattered step | 32.6 | 34.1 | 39.4 | after two restarts, of 17 s |

So lots are now used only after losses, and no scattered loop restarts for slow machines, as those change from spell to spell. Direct links did take the node's loop out of the scattered step: it used 0.05 cores, from 0.22.

We meant to run the same machines without lots, and failed twice to start them. First the kit's order to found had been used. Then some groups had no majority, probably because
our script emptied the last nodes' folders just after they had been made founders.

## The third question

Is the default that came of that any better than 33ae967a? Sets of machines differ too much to compare runs on two of them, so the same 128 run both.

**No.** These are single runs of two cycles, in this order, and all three printed the reference's lines. Hosts stole 10 to 12% of the mean machine's time, and the median link carried 254 MB/s, so the limit is again 15 s.

| build | seconds | over the limit | scattered steps | their threads: computing | no core | disk or store | credit | leave to sweep |
|---|---|---|---|---|---|---|---|---|
| b78a7ce7 | **159.6** | 10.5 | 43.4, 56.0 | 16%, 12% | 14%, 12% | **25%, 15%** | 6%, 5% | **36%, 53%** |
| 33ae967a | 141.4 | 9.3 | 39.3, 46.0 | 19%, 17% | 15%, 15% | 3%, 4% | **32%, 26%** | 29%, 34% |
| b78a7ce7 with `TARN_LOTS=never`, which seals nothing and hands over no ranges | **122.6** | 8.1 | 34.7, 26.0 | 16%, 23% | 14%, 18% | 2%, 5% | 8%, 10% | **56%, 39%** |

| stencils: half, 90%, last | first | second | why the last were last |
|---|---|---|---|
| b78a7ce7 | 9.4, 12.9, 17.2 | 10.3, 14.2, 21.4 | slower machines with equal work, and up to 2 cores stolen |
| 33ae967a | 8.4, 11.7, 14.3 | 10.7, 16.2, 22.8 | the same |
| with `TARN_LOTS=never` | 9.2, 12.6, 20.0 | 9.5, 13.0, 18.1 | the same |

- **Packed ranges and direct links ended most of the waits for credit.** The time went into waiting for leave to sweep instead. The mean machine is still 60% idle.
- **Handing over ranges seems to lose.** Only that run's threads waited for the store, which helpers read. So it is now off, but for `TARN_POLICY=random`. The third run also sealed nothing,
  so it doesn't say how much of the 37 s each one costs.
- The first loop's restart, to learn which machines are slow, and that loop's wait for all of them cost 1 to 4 s, and gave the stencils nothing.

## The fourth question

What does sealing cost by itself, with handing off? Another 128 machines, of which hosts stole 7%, ran these once each, in this order. All printed the reference's lines.

| build | seconds | over the limit | stencils: half, 90%, last | scattered steps | their threads: computing | no core | credit | leave to sweep |
|---|---|---|---|---|---|---|---|---|
| d3a31a34 | **88.6** | 5.9 | 7.7, 10.4, 19.0; 9.4, 11.8, 16.4 | 22.6, 19.5 | 19%, 22% | 20%, 22% | 6%, 7% | **50%, 42%** |
| 33ae967a | 105.8 | 7.0 | 6.6, 8.8, 16.9; 6.7, 9.0, 16.0 | 28.3, 30.4 | 21%, 20% | 15%, 16% | 26%, 28% | 33%, 31% |
| d3a31a34 with `TARN_LOTS=never` | 90.4 | 6.0 | 7.3, 9.5, 14.1; 7.7, 11.0, 17.8 | 18.1, 25.9 | 22%, 17% | 21%, 15% | 11%, 10% | 40%, 52% |

So sealing costs nothing that one run can show. The last machines had equal work, and 1.6 to 2.4 of their four cores stolen. Three things stood in the way:

1. **Barriers between sweeps.** No worker begins a sweep until the slowest has ended its scouting or the sweep before.
2. **The stencil's tail,** of 4 to 9 s after the 90% mark. Lots remove it, but as built they tripled the median machine's time on real links.
3. **Replicas' traffic.** It keeps the machines busy up to that mark, when bodies have a third of a core and tunnels a whole one.

## The fifth question

Which of the cures for those three gain where machines are starved by turns? Three designs have now won on one machine and lost on real ones, so each is tried alone, beside d3a31a34, on the same machines.
64 are enough for a few to be starved at any time. The cures that gain then run together on 128.

The cures are [lent tiles](lent-tiles.md), [sweeps without barriers](sweeps-without-barriers.md) and [the store's part](slow-replicas.md), and those entries have the runs on 64. A set's speed changed
threefold within five minutes, so single runs there showed mistakes in the designs, but no gain by itself in the whole time.

**Together on 128 they gain perhaps a tenth, and the targets are missed.** These are single runs of 3386bdd2, in this order, on machines of which hosts stole 12%. The limit is taken as 15 s again: links were not timed.

| run | seconds | over the limit | stencils: half, 90%, last | scattered steps | their threads: computing | no core | disk or store | credit | waiting for others |
|---|---|---|---|---|---|---|---|---|---|
| 128 machines, with the reference's lines and no replay | **129** | 8.6 | 11.6, 16.8, 26.1; 10.2, 12.3, 14.7 | 40.7, 29.8 | 17%, 21% | 17%, 26% | 14%, 16% | 2%, 2% | **47%, 29%** |
| 16 sets of 8 of them, side by side | median 66; 52 at best, and five cut at 72 | | | | | | | | |
| d3a31a34 on the 128 | cut at 133, in its last scattered step | | 9.4, 14.2, 23.3; 11.1, 16.7, 24.3 | 41.3 | 15% | 16% | 2% | 12% | 52% |
| in memory: 400 MiB each, four cycles | cut at 74, in its last cycle | | 2.0 to 3.4, and saves of 2.9 to 5.8 | 4.6 to 14.7 | 13 to 30% | 6 to 17% | 0 to 4% | 0 to 21% | 24 to 80% |
| sets of 8, in memory | median 23; 20 at best, and one cut at 35 | | | | | | | | |

So weak scaling is about 52% beyond memory, where 75% is wanted, and under 31% in memory, where 70% is. The sets of 8 printed the same lines as each other; they and the run in memory were not checked against the reference.
The mean machine's cores were 55% idle. Most of the last machines again had 1.1 to 2.4 cores stolen, though several now did only 0.45 to 0.8 of the mean work.

## The sixth question

Are the lines right when a machine really loses its power, and its unsynced writes, while tiles are lent and ranges handed over? What does that cost? One machine can't drop unsynced writes of a whole node so. 32 machines will do.

**They are right.** These are b7532f2b and d3a31a34 in turn, with the same share for each machine (`--lat 10240 --lon 20480`). Hosts stole 8 to 12%, and all six runs printed the reference's lines.

| build, in the order of the runs | seconds | stencils | scattered steps |
|---|---|---|---|
| new | 65.8 | 12.0, 13.2 | 14.7, 16.3 |
| old | 62.7 | 9.5, 13.9 | 15.6, 15.6 |
| new, with a power cut during the first scattered step's save | 76.3 | 9.6, 10.3 | 15.8, and 15.8 again; 16.7 |
| new | 55.4 | 9.3, 10.4 | 11.7, 18.4 |
| old | 64.8 | 9.4, 17.5 | 16.8, 12.9 |
| new, with a power cut at the start of the second scattered step | 57.4 | 14.7, 8.8 | 12.5, 14.6 |

- **On 32 machines the cures' gain is within the noise:** 55.4 and 65.8, against 62.7 and 64.8. Threads wait less for each other, but 10 to 19% for the disk or the store, from 3 to 6.
- **The late cut cost 1.26 times the calm runs' mean,** where 1.15 is wanted. Repeating the loops took as long as running them, although only one machine's writes were lost.
- Neither cut fell within a stencil or a sweep, so loans and handed ranges have met only killed processes, on one machine.

## The seventh question

Is anything lost when one, several or all machines lose their power while lots are being uploaded, or during a save or a sweep? The sixth question's two cuts missed all of those, and killing a process drops no unsynced write.
Six small machines are enough for a cut of two or three to stop some groups and not others. A seventh runs the callers.

**Nothing was lost in 60 cuts.** This is e9301596, on six machines of two cores, each with 600 MiB of field and `--memory 200M` (`--lat 1536 --lon 9600`, three cycles). `bench/nightly/machines/endure` ran the nightly nine times in
22 minutes, each with a new seed and the odd ones with `TARN_LOTS=always`. The fault test's `mix` and `probe` callers ran beside it. Machines came back after 1 to 3 s.

| where the cut fell, by the run's report | one machine | two or three | all six |
|---|---|---|---|
| a stencil or the fill, in lots | 4 | 4 | 3 |
| a stencil or the fill, where the report doesn't say whether in lots | 3 | 0 | 6 |
| the save that names a stencil's lots | 1 | 1 | 1 |
| the scattered step's save (three more fell where it overlapped a stencil above) | 2 | 0 | 0 |
| a scattered step | 6 | 15 | 12 |
| a small sum, or the end of a run | 0 | 1 | 1 |

- **Lots were being uploaded.** In the half second before each cut of the first row, the cut machines wrote 71 to 207 MB/s each.
- **All nine runs printed the reference's lines.** Six of the cuts of all took the callers' machine too. Each resumed run then ran just the steps whose saves the report had not shown.
- **The record of 701,257 operations has no violation.** It includes the 144 operations whose callers died.
- No node stopped by itself, and no group needed `tarn recover`.

The first 57 cuts came at random, 9 to 27 s apart. For the last 32 the disks were held to 2,000 operations a second, so that syncs took longer. The save of lots takes only 0.2 s, so the last three cuts were aimed at it, with round trips
of 0.5 s to the callers. With those round trips, calls waited up to 56 s, which we did not look into. Without them the longest wait was 12.7 s.

**What this doesn't show.** These cuts keep direct writes that were not synced, tear no page, and save all names at any sync. Blobs are written directly, so the cuts test the syncs of the log and the index, and only the simulator tests that of the blobs' file.
After repeated cuts, scattered steps ran on as few as three machines, and took up to 27 s in place of 10.

## The eighth question

How far does the run in memory scale from 8 machines to 32, beside 9ccf3457 on the same machines? The target is 90%, 9ccf3457 had 76%, and it has not been measured since. Nodes on one machine have no tunnels or uneven cores.

**It scales to about 69%, no better than 9ccf3457, and the target is missed.** Each machine had four cores, one node of two threads and 400 MiB of field, for four cycles (`--lat 5120 --lon 10240` on 32).
Every run was the first of a new cluster, the builds took turns, and all printed the reference's lines for seed 1. Four sets of 8 ran side by side.

**128 and 400 machines were not run on this code, because only 49 core-hours were available.** Nor was the run beyond memory: its share went to the slowdown below.

| machines, and build | 32, seconds | sets of 8: median of each round (all sets) | weak scaling |
|---|---|---|---|
| first set, 75b4f86b | 32.7, 58.2, 39.7 | 19.9, 16.8 (15.1 to 24.6) | 46% |
| the same with `TARN_LOTS=never` | 29.2 | | |
| 9ccf3457 | 22.4, 23.1, 30.0 | 17.0, 15.5 (15.2 to 19.5) | 70% |
| second set, 114c957a **with the cure below** | **27.7, 23.4, 37.2** | 18.1, 20.0 (16.9 to 22.9) | **69%** |
| without it | 27.1, 35.2 | 19.7 (15.8 to 27.7) | 63% |
| 9ccf3457 | 32.6, 22.7, 30.6 | 19.8, 23.5 (16.5 to 24.6) | 71% |
| expert MPI, two ranks each | 117.5 | | |

Weak scaling is the mean of the rounds' medians over the median run on 32. Tarn is 4.2 times as fast as MPI there, which spends 32 s dealing tiles, 39 on lookups and 33 sending its copies.

### Healthy machines were left out

On the first set the new code was 1.7 times as slow as the last release. We found two causes. That build also had a compiler pass, since taken out, that kept some reductions from being vectorised.

- **The first loop mistook noise for slowness.** In its half second, like machines computed at 0.3 to 0.7 of the median's rate, with little or nothing stolen. The loop began again with new homes, on as few as 29 of 32 machines or 5 of 8,
  and a machine without work never shows that it is quick. A pass under 5 s now counts only the time that a node's threads went without a core. Such restarts fell from 13 of 18 runs to none of 11.
  **The gain in seconds is within these runs' noise.** The price is that a machine whose cores are really slower gets its full share until a pass takes 5 s. `bench/uneven` can't show that price, as its thieves keep threads in the run queue.
  Its gain is kept: over the ideal, a hidden half takes 0.94 to 1.02 (from 0.98 to 1.27), and a hidden quarter 0.99 to 1.05 (from 0.90 to 1.01).
- **All waited for one starved machine, which is not mended.** Its host stole 2.5 of its four cores. Four of the twelve scattered steps then took 9.5 to 15.5 s in place of 3 to 5, with threads waiting for that machine's blocks and answers for 45 to 75%.
  Those steps had moved much of its work to others, which must fetch their input from it. We don't know whether 9ccf3457 was better there or only luckier: its slowest such step took 5.1 s.

### Where the time goes on 32

This is the median run with the cure: **27.7 s, or 3.6 times the limit of 7.6.** The limit is counted as for 400 machines. A machine's 1.68 GB-cycles need 7.6 s of the median link, which carried 254 MB/s (72 to 459).
The cores need 6.0 s, with 3.54 of four not stolen, and the median disk 2.4 s at 1.2 GB/s. Each save runs beside the loops that follow it. Small sums and the last save, under 1 s each, are left out.

| phase | began | half | 90% | last | computing | no core | disk or store | sending | waiting for others | already done | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| fill | 0.2 | 1.0 | 1.0 | 1.1 | 19% | 2% | 0% | 0% | 77%, mostly for workers to start | 1% | no tail |
| stencil | 1.3 | 1.2 | 1.6 | 1.8 | 43% | 4% | 0% | 0% | 32%, for halos | 21% | equal work, 1.4 to 1.7 cores stolen |
| its save | 3.1 | 2.5 | 4.0 | **5.4** | 5% | 20% | 0% | 42% | 0% | 33% | 2.0 to 2.1 stolen |
| scattered step | 3.2 | 3.9 | 4.0 | 4.0 | 35% | 36% | 0% | 9% | 14% | 6% | all end together |
| stencil | 7.6 | 0.8 | 1.2 | 1.3 | 47% | 6% | 0% | 0% | 15% | 31% | 0.5 to 1.4 stolen |
| the calls' save | 8.6 | 0.4 | 0.8 | 2.1 | 3% | 6% | 0% | 44% | 1% | 46% | 0.9 to 1.5 stolen |
| scattered step | 9.1 | 2.9 | 3.1 | 3.1 | 40% | 15% | 0% | 7% | 26% | 11% | all end together |
| the stencil's save | 10.7 | 1.2 | 1.8 | 3.4 | 10% | 14% | 0% | 45% | 0% | 31% | machine 25, with 2.2 stolen |
| stencil | 12.7 | 0.6 | 0.9 | 2.0 | 42% | 6% | 0% | 0% | 20% | 31% | the same machine |
| the calls' save | 14.2 | 0.3 | 0.9 | 2.6 | 3% | 4% | 0% | 40% | 0% | 52% | the same |
| scattered step | 14.8 | 5.9 | 5.9 | **5.9** | 23% | 10% | 0% | 4% | **57%** | 5% | all end with that one, which had 2.5 stolen |
| the stencil's save | 17.0 | 0.9 | 1.6 | 3.3 | 11% | 17% | 0% | 36% | 0% | 35% | the same machine |
| the calls' save | 20.9 | 0.5 | 0.8 | 1.4 | 3% | 10% | 0% | 47% | 0% | 39% | the same |
| stencil | 21.1 | 0.9 | 1.2 | 1.7 | 43% | 7% | 0% | 0% | 25% | 25% | the same, and another with 0.6 stolen |
| its save | 22.8 | 1.3 | 2.0 | 3.5 | 9% | 29% | 0% | 29% | 0% | 33% | the same machine |
| scattered step | 22.9 | 3.5 | 3.7 | 3.7 | 35% | 22% | 0% | 2% | 34% | 6% | all end together |

Of the mean machine's four cores, bodies had 0.58, the rest of Tarn 0.45, and tunnels and the kernel 0.61. Hosts stole 0.46, and 1.90 were idle. Its disk was 21% busy, and its link carried 83 MB/s, or a third of what it can.
So machines mostly wait, for whichever is starved at the time. Among 32 one nearly always is, and among 8 often none.

## What stands in the way

1. **A starved machine's traffic can't be moved.** Others take its sweeping, but it must still take in its records, results and third copies, and hand its records on, through tunnels on its own starved cores.
   With half the work it is still last. The cure is to route records and results round it before they are sent.
2. **Small packets.** In scattered steps tunnels cost 13 to 15 ms for each MB, against 6 in stencils.
3. **In memory, none of the three cures applies,** and moving a starved machine's work makes others fetch from it. Each scattered step waits for the stencil's save, whose last machine takes two to three times as long as the median. One step was also replayed, after a starved worker was silent for 5.8 s.
4. **The small sums after a scattered step** take 3 to 4 s a cycle, of which four fifths is waiting.
