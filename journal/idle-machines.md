# Why the nightly's machines are half idle

This follows [where the time goes](where-the-time-goes.md), and counts the limit in the same way.

## The table of 0.6.0

An independent study ran 3cbda2d2 on 128 virtual machines of four cores. Each had one node of two threads, 1,600 MiB of field and `--memory 400M`.
Two cycles took **81.9 s, or 5.4 times the limit of 15,** which is a machine's 3.9 GB over a link of 255 MB/s. Sets of 8 took 42.4 s.
Traffic went through tunnels on the machines' own cores, and processors differed by up to twofold.
Times count from each phase's start, and shares are of the bodies' threads up to the 90% mark.

| phase | began | half | 90% | last | computing | no core | disk or store | sending | waiting for others | already done | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| fill | 0.7 | 3.6 | 3.7 | 3.7 | 30% | 3% | 2% | 0% | **65%** | 0% | all end together |
| stencil | 4.4 | 9.9 | 12.6 | 16.3 | 19% | **30%** | 15% | 0% | 14% | 22% | slower machines, with 0.6 and 2.0 cores stolen and 0.8 of the work |
| scattered step | 21.3 | 17.8 | 18.0 | 19.2 | 27% | 22% | 11% | 3% | **34%** | 2% | 1.7 and 2.0 stolen, with a third to a half of the work |
| sum of `hits` | 40.5 | 1.7 | 1.7 | 1.7 | 4% | 5% | 1% | 0% | **90%** | 0% | all end together |
| the calls' save, which nothing overlaps | 43.0 | 1.4 | 1.7 | 3.1 | 5% | 12% | 4% | 60% | 0% | 19% | 2.2 and 2.4 stolen |
| stencil | 46.3 | 8.2 | 9.3 | 11.0 | 24% | **38%** | 24% | 0% | 2% | 12% | 1.8 stolen, and its neighbour |
| scattered step | 58.2 | 17.9 | 18.5 | 19.2 | 27% | 26% | 11% | 4% | **27%** | 4% | slower cores, with half of the work |
| sum of `hits` | 77.5 | 2.1 | 2.8 | 3.1 | 1% | 5% | 1% | 0% | **67%** | 26% | slower cores |

Of the mean machine's four cores, 2.11 were idle, and the tails add up to only 9 s. So the machines mostly wait, and it is their coordination that must change.
Summed over both cycles, this is what scale adds:

| seconds | 128 | 8 | for each thread, on 128 and on 8 |
|---|---|---|---|
| scattered steps | 38.5 | 19.4 | **waiting for a sweep 10.5 and 2.7;** reading the store 3.2 and 0.4; no core 8.9 and 4.8; computing 9.8 and 8.0 |
| stencils | 27.3 | 20.0 | no core 7.0 and 7.1; already done 3.6 and 2.1; computing 4.4 and 4.3 |
| the small sums | 6.4 | 0.9 | waiting for peers and records 4.1 and 0.3 |
| fill | 3.7 | 1.8 | waiting for records 1.9 and 0.6, in a loop that sends none |
| saves | 4.9 | 3.9 | |

## The first question

Why do bodies wait in the run queue for longer than they compute, while cores are idle? Nodes on one machine don't show it, as they have no tunnels
and don't share four cores with them. Eight machines do. They also try the scripts, and time the fixes since 0.6.0 on real links.

## The second question

Does any of the five doubtful ways to move work gain 5% of the nightly beyond memory? They act on machines that their hosts starve by turns, which 32 machines
nearly always have, and one machine can only imitate. Each is switched off alone, three times in turn, on the same 32.

## The third question

When do threads wait in the scattered step among 128 machines, and for whom? On 32 that step takes only a fifth longer than on 8, so fewer than 128 don't show the loss.
The same machines then try each cure alone beside the old rules, and a power cut in the save.

## The fourth question

Which way of helping a slow machine shortens the scattered step among 128, and how long does a reserved run take there beside 19 programs? Both turn on links and
machines that differ, and the second on 128 nodes that each give turns by themselves.

## The fifth question

On two sets of 128 the first stencil waited 7 to 18 s for two or three machines whose hosts starve them, and which show that even when idle. Does keeping loops off those
shorten the run, now that workers begin their sweeps by themselves? And what does a power cut during the save cost, under the default rules?

## The sixth question

What do all the changes that were kept gain over 0.6.0, on the same 128 machines in turn, beyond memory and in it? Sets of 8 of them give the weak scaling.

## The answers

The first five are in [run queues](run-queues.md), [the trial of five mechanisms](trial-of-five-mechanisms.md), [local sweeps](local-sweeps.md), [checked predictions](checked-predictions.md),
[cheap crowds](cheap-crowds.md) and [one lost machine](one-lost-machine.md). For the sixth, the runs below shared one set of 128 machines, with the programs on one more. Each had a new cluster.
All printed the reference's lines. *Kept* is the engine of 8e8ef039, but for its fix for vast arrays. *Local sweeps* is 1fb42d24, which also has 7f195de9 and 65b59ca2.

**The nightly is no quicker than the noise, and every target for it is missed.**

| beyond memory | seconds, with the run's place in the order | median | scattered steps, mean | the fill and the small sums |
|---|---|---|---|---|
| 0.6.0 | 79.1 (1), 77.5 (3), 70.8 (5), 93.8 (10) | 78.3 | 19.1 | 6.1, 6.5, 5.9, 11.3 |
| local sweeps | 88.8 (2), 75.8 (4), 87.8 (6), 113.4 (8), 99.7 (12) | 88.8 | 21.5 | |
| kept | 75.5 (9), 91.1 (11), 68.9 (13) | **75.5** | 18.1 | 5.2, 12.5, 4.8 |
| kept, in 16 sets of 8 side by side | 35.6 to 48.1 | 41.6 | | 2.9 in the median |

So local sweeps were taken out again. The kept engine has only one run of 0.6.0 between its own, and that one lost a worker. The seventh run had a power cut.

| | 0.6.0 | kept | target |
|---|---|---|---|
| beyond memory, over 0.6.0's time; weak scaling | 52% in the study | 0.96; 55% | 0.6; 75% |
| in memory, in turn | 33.8, 35.8, 30.0 s | 34.0, 33.0, 28.3 s: 0.98 | 0.7 |
| its weak scaling, where sets of 8 took 16.4 s (14.9 to 20.8) | 47% in the study | 50% | 70% |
| the fill and small sums, over their time on 8 | 3.7 in the study | 1.8 | 1.5 |
| a power cut after the scattered step, over the same run without its replay | up to 1.7 | 1.19, 1.23 and 1.27, on three sets and earlier builds | 1.15 |

400 machines were not run.

## The table now

This is the kept engine's median run: **75.5 s, or 5.0 times the limit of 15.** Links were not timed again. Phases under a second are left out.

| phase | began | half | 90% | last | computing | no core | disk or store | sending | waiting for others | already done | why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| fill | 0.1 | 1.5 | 2.1 | 2.9 | 52% | 5% | 3% | 0% | 13% | 28% | equal work, with nothing stolen |
| stencil | 3.0 | 9.2 | 11.3 | **21.6** | 19% | 29% | 17% | 0% | 17% | 18% | one machine at 0.42 of the usual speed with 0.89 of the work, and a neighbour that waited for it |
| scattered step | 25.0 | 14.1 | 14.2 | 14.8 | 34% | 29% | 11% | 2% | 22% | 2% | that machine, with 0.36 of the work |
| the calls' save, beside the next stencil | 40.8 | 1.7 | 2.5 | 6.8 | 3% | 7% | 5% | 54% | 0% | 30% | the same |
| stencil | 41.1 | 9.2 | 10.3 | 11.2 | 20% | 33% | 28% | 0% | 7% | 12% | the same, with 0.20 of the work |
| scattered step | 52.8 | 18.8 | 19.3 | 20.5 | 26% | 23% | 9% | 2% | **37%** | 4% | the same, with 0.24 |
| sum of `hits` | 73.3 | 0.2 | 0.2 | 1.0 | 11% | 53% | 10% | 0% | 2% | 24% | the same |

Of the mean machine's four cores, bodies had 0.41, the rest of Tarn 0.60, and tunnels and the kernel 0.77. Hosts stole 0.12, and 2.11 were idle, as before.

## What stands in the way

1. **The waits are tails, which the marks above hide.** No machine is done with a scattered step until all are. Four fifths of its records have run after 8 to 10 s, and the rest is a few slow machines'
   records and writes, which can only be made at their homes. Changing who waits for which plan did not shorten that.
2. **There is always a next slowest.** Machines are slow through their hosts, their cores or their disks, at 0.35 to 0.6 of the usual speed. [Leaving up to 20 out](run-queues.md#leaving-starved-machines-out) gained nothing in all.
3. **The first stencil reads what only its homes have,** so little can be lent. Its tail is 2 to 24 s after the 90% mark. A run of many cycles pays that once.
4. **Up to the 90% mark a stencil is bound by traffic.** It sends 1.6 GB from each machine, and keeps three of four cores busy, over a third of that in tunnels. Sets of 8 already take 2.8 times the limit, so 0.6 of the old time would need 89% weak scaling.
5. **Single runs differ by a third on the same machines,** so a gain of 5% would take dozens of runs to show.

## A lead that is open

In the fill, one to three machines' disks sometimes stall for 3 to 6 s, and the fill may then start again without them. On this set that happened in 6 of 9 runs of the newer builds, and in none of 0.6.0's four.
The spill file's code has not changed, and each run began seconds after the last one's data was removed. We have not found whether it is chance.

0.6.0's slow run stopped a worker "as its program was silent for 3 s", though the program was running. That rule has not changed.
