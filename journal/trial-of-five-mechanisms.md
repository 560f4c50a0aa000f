# What five ways of moving work gain

## The problem

A review of 0.6.0 counted seven mechanisms that move work, and named five whose gain had never been shown. `TARN_LOTS=never` turns several off at once, so it could not tell them apart.
Each got a switch of its own (eab321b8), and so did going round. The rule was to delete each that gains under 5% both on separate machines and on `bench/uneven`, and keeps no promise alive.

**We expected to delete all five, and only stand-ins went.**

| mechanism | on 32 machines | on `bench/uneven` | verdict |
|---|---|---|---|
| stand-ins | never acted | never acted | **Deleted,** with the epochs of homes |
| lent tiles, and halos from the store | stencils take 21 s against 25, which is 8% of the run | no figures | Kept |
| handed ranges | convoys take 24 s against 27, which is 6% of the run | no figures | Kept |
| hedged reads | 5% of the run, within the noise | no gain, in one round | Kept, as a read would otherwise wait for a replica's stalled disk |
| starting again for a slow node | can't act beyond memory | 6.0 s against 9.0, beside a hidden slow node | Kept |
| going round | no gain: convoys take 22 s without it | no figures | Not part of this decision |

## On 32 machines

Two cycles of the nightly run beyond memory, on machines of four cores with one node of two threads. The variants ran in turn, in a mixed order, and all lines were equal.
Each figure is one run's seconds, and the columns list the same runs in the same order.

| without | the run | its stencils | its convoys |
|---|---|---|---|
| nothing | 55.2, 50.2, 48.1, 49.9, 42.6, 50.8 | 22.5, 19.3, 18.6, 21.4, 19.1, 20.7 | 26.8, 24.7, 23.1, 23.1, 18.8, 23.7 |
| stand-ins | 47.5, 42.1, 57.0 | 18.0, 19.3, 21.3 | 22.4, 18.1, 28.2 |
| starting again | 54.6, 52.1, 62.1 | 21.6, 21.4, 26.2 | 25.6, 21.5, 28.9 |
| lent tiles | 48.6, 53.1, 57.1 | **23.4, 23.2, 28.9** | 19.4, 24.0, 22.9 |
| handed ranges | 50.4, 52.6, 58.0 | 19.4, 19.4, 20.4 | **25.2, 26.5, 29.6** |
| hedged reads | 54.6, 45.4, 60.6 | 19.2, 18.3, 22.5 | 29.2, 20.0, 31.7 |
| going round | 48.3, 46.8, 50.6 | 21.9, 19.1, 21.3 | 21.0, 21.3, 23.8 |

No run had a stand-in or started again, so the first three rows are twelve runs of the same work. They give the noise: 42 to 62 s, with means of 51.0 for the run, 20.8 for stencils and 23.7 for convoys.
**Three runs can't show 5% of a whole run through that.** The verdicts rest on the phase that each mechanism acts in. Only one of the twelve had stencils as slow as the best without lent tiles. Handed ranges are less clear, as four of the twelve had convoys as slow as the best without them.

The reports show that the switches acted. A run lent 1,100 to 1,500 million elements, handed over 310 to 720 ranges, and went round 420 to 1,600 times, and each count was 0 without its mechanism. No report counts hedges.

## On `bench/uneven`

**The full trial gave no figures.** It had four test beds of seven nodes side by side on an idle machine (`bench/uneven/without`, at 60e4bfa9). Each round passed the 320 s that we had allowed it, and the script printed only at a round's end.
Time a round at its real size first, and print as it goes.

A smaller one had two beds side by side on a machine whose load was about 90, with `--nodes 6 --lat 1536 --lon 1280 --sweeps 20`. That load kept getting nodes judged slow, so the bed did not wait for all verdicts to lapse between runs.
It left out lent tiles and handed ranges, which the first trial had already kept.

| without | options | case | with it | without it |
|---|---|---|---|---|
| starting again | `--bare --memory 1G` | `calm` | 4.2, 4.6, 3.9 | 3.0, 4.3, 4.1 |
| | | `quarter-hidden` | **6.0, 6.8, 4.5** | 8.1, 9.7, 9.0 |
| stand-ins | `--bare --memory 1G` | `calm` | 6.8, 9.7, 9.9 | 7.3, 6.7, 8.3 |
| | | `kill-late` | 12.8, 7.2, 11.7 | 16.8, 3.8, 11.7 |
| | | `down` | 5.4, 3.8, 8.3 | 7.6, 8.2, 10.0 |
| hedged reads | `--memory 32M` | `calm` | 32.7 | 30.5 |
| | | `rented` | 54.6 | 52.0 |

Each `quarter-hidden` run that could start again did so once. No run had a stand-in, so those rows differ only by the load. In the second round, the late kill came after both runs had ended.

## Why stand-ins never acted

A stand-in could replace only a node that held no unsaved write and had exchanged nothing but reads, in a loop that was neither a stencil, nor in a convoy, nor resumed. Of the nightly run, that leaves little but the small sums.

Such a loop now takes the path of any other. It waits for a silent node for half of what a replay would cost, up to 10 s, and then [resumes from its seals](repeating-scattered-loops.md) or starts again.
So one that only reads may end later after a loss than it did, and we have not measured by how much.

Stand-ins alone changed homes within a workspace. So the epochs of homes went too, with the table of the peers that a worker had exchanged work with, and the rule that a stand-in voids seals.
A worker still waits 1 s before it blames a peer that it can't reach, which leaves the caller time to find out which of the two is cut off.
