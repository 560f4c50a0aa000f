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
