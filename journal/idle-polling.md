# Keeping cores awake

## The problem

The nightly run's sweeps took 0.81 to 0.98 s where MPI's took 0.46 to 0.66, though the kernels are equally fast on one
core. Sixteen threads that share nothing [showed the same gap](stencil.md#where-the-rest-goes) between sleeping and spinning at
a barrier. MPI's ranks poll, and ours slept. We think that the host wakes a virtual processor beside a busy one.

## Options

| option | verdict |
|---|---|
| the body's thread spins before it sleeps | reasoned only. It outranks the threads that encode a save, which live on exactly that idle time |
| a thread of the idle class on each core, for the worker's whole life | built as a trial (a loop over `sched_yield`). It gave the figures below, but burns a core while the program does something else |
| **that, for 60 ms after a thread runs out of work, and only on cores that are all the worker's** | chosen |

The medium run on 16 cores of an idle AMD EPYC of family 25, alternately, in seconds:

| | runs | median | sweeps | lookups |
|---|---|---|---|---|
| sleeping | 2.65, 3.07, 3.09, 3.26, 3.28, 3.36 | 3.17 | 0.66 to 0.99 | 0.99 to 1.19 |
| the trial | 2.58, 2.71, 2.73, 2.74, 2.78, 2.99 | 2.74 | 0.58 to 0.77 | 0.97 to 1.10 |

## What it costs others

We assumed that the idle class takes nothing from anyone. It gives way only inside its own session or control group, and each node
of a local cluster is a session. So a poller checks every 20 ms how much of its cores went to its own side, and pauses if that is too little.

| with 32 nodes beside a load of about 45 | the pollers' core-seconds in one run |
|---|---|
| pause if the worker had under 60% | 72.6 |
| **pause if the worker and its node had under 88%, for longer each time** | 12.9 |

The first rule missed a parallel build, whose session's weight is spread over all cores, so that it gets 3% of each.
The pollers' time is also taken out of what the cost model counts as a body's.

## As it landed

The chosen rule was not timed by itself. With it and other changes, at 25ad96c, the medium run took 3.30 s against the release's 3.84, on a
noisier machine. But its sweeps took 0.87 s against 0.91, where the trial's took 0.64. So the pauses may cost much of the gain: the
program and the kernel's disk threads share those cores, and count as other programs. That is the next thing to measure. Nor do we know
whether polling helps or harms on separate machines, or beside a `main` that makes many calls.
