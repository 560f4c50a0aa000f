# Why bodies wait for a core beside idle cores

## The problem

On [virtual machines](idle-machines.md) of four cores, bodies waited in the run queue for longer than they computed, while 1.2 to 1.4 cores were idle on average.
Eight machines show it. Workers have niceness 10 and offer their core every 300 µs, so we guessed that the kernel leaves them behind their wakers.

## The cause

**The waiting and the idleness are at different times.** We counted two machines' runnable threads every 2 ms, in windows of 4 s, during the nightly beyond memory.

| windows | runnable threads, on average | moments with none | idle cores | of those, for want of a runnable thread |
|---|---|---|---|---|
| within a stencil | 7.3 to 10.1 | 0% | 0.5 to 0.9 | 0.03 to 0.14 |
| within a sweep of records | 4.4 to 4.7 | 3 to 4% | 1.2 to 1.3 | 0.6 to 0.8 |
| with the end of a phase | 1.7 to 5.0 | 19 to 40% | 1.7 to 2.9 | 1.1 to 2.5 |

While blocks move, two bodies share four cores with five threads that read and decode, six that encode, two event loops, and the tunnels, which alone take 1.2 cores.
Then the machine has done its share, and waits for a slower one with nothing to run. So "no core" is a busy machine, and the idle cores are the waits for others.

That leaves about half a core that was idle while threads were runnable. The kernel has a setting that packs threads onto few cores, which we suspected. But a probe of 2 to 8 threads that compute and
sleep by turns waited no longer when the kernel placed them than when each kept to a core. The half core probably includes the sampler itself, and the time that a virtual core takes to wake.

## What was tried

These are the run's seconds on 8 machines, in two series, with the reference's lines. Commit 2cad0c3c has the switches. Priorities were changed from outside.

| change | seconds | unchanged, in the same series |
|---|---|---|
| the worker's event loop at niceness 0 | 40.4 | 38.9, 40.8, 46.3 |
| all of the worker at niceness 0 | 43.2 | the same |
| four threads for bodies | 45.1 | the same |
| no offers of the core | 45.3, 48.5 | 42.9, 44.6, 47.1 |
| three times the reads under way, twice as far ahead | 42.9, 48.3 | the same |
| a third of the uploads under way | 45.0, 50.2 | the same |
| no early uploads, so that the save runs beside the scattered step | 42.7, 46.3 | the same |

None gained, so none was kept. The last halves the stencils, and the scattered steps pay it back. On 128 machines it took 85 s, between runs of 79 and 77 with other trials.
Priorities have now [failed three times](scheduling.md): the cure is less traffic, or less waiting.

## Leaving starved machines out

The judge of slow machines misses one whose host takes two of its four cores, since the other two are enough for its threads. But a node needs three, and every wake-up is late.
The share of *the time that a machine asks for* that is stolen shows them. Among 128, three had 32 to 74% stolen in every phase of every run, and about 60% even when idle. The median machine had under 10%.
So we counted a node as slow when that share passes 45%, and also took all loops off any node that does under 0.56 of the median's work.

| 128 machines beyond memory | runs, in seconds | first stencil | second stencil | scattered steps |
|---|---|---|---|---|
| such nodes are set aside | 76.9, 80.9 | 13.8, 15.0 | 10.4, 10.0 | 18.9 to 19.3 |
| they only run no loops | 79.1, 81.7 | 15.4, 18.5 | 10.4, 11.7 | 16.3 to 20.3 |
| neither, with other trials | 78.7, 91.8, 101.3, 123.6 | 16.3 to 26.8 | 11.2 to 14.1 | 16.6 to 24.7, and 62 beside a hung disk |

The worst runs went, but the best did not improve. With up to 20 machines left out, the last were those with slow cores or a stalled disk, of which there are always more.
An idle machine's share is also inflated: 13 were set aside at the start, which leaves over a quarter of the groups with two copies. So a second form, d8a836d6, took only their loops, and only above half.

On another 128 machines, in turn, it took 105.7 and 105.1 s, against 109.4 and 101.4 without it. The first stencil fell from 31.7 and 26.3 s to 24.3 and 17.6. But the second was no quicker, as machines with slow cores were then last,
and changing homes kept the calls' save from overlapping it. **It was not kept.**
