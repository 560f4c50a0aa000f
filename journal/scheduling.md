# Who gets a core first

## The problem

Beside a nightly run, 200 clients' p99 was 109 ms, where the aim is 10. A worker's network thread has the
same niceness as its bodies, and where the kernel shares cores out by session, a local cluster's nodes are
each a session, so that niceness does nothing between one node and another's worker. The guess was that
event loops wait for bodies.

## What was tried

Commit 9ae7e20 has five candidates, in any combination. Each row is one run on an otherwise idle 32-core
machine with Linux 6.18, of `bench-users --programs 1 --no-changes --lat 1024 --lon 1280 clients` and of the
medium nightly run under a profiler.

| candidates | p99 alone, ms | beside a nightly run | its reads' p99 | the nightly run, s |
|---|---|---|---|---|
| none (kept) | 5.8, 8.5 | 55, 56 | 12, 9.3 | 6.2, 6.1 |
| one session for all nodes | 5.0 | 57 | 10 | 6.2 |
| slices of 0.1 ms for event loops | 8.0 | 52 | 11 | 6.3 |
| both | 7.3 | 67 | 19 | 6.5 |
| bodies in the idle class | 7.1 | 58 | 8.8 | 5.6 |
| that, in one session | 3.8 | 52 | 11 | 5.6 |
| that, with short slices | 7.2, 5.2 | 56, 64 | 13, 13 | 6.4, 6.4 |
| bodies at niceness 19, short slices, one session | 5.1 | 59 | 21 | 5.5 |
| that, and network threads at niceness 0 | 4.0 | 52 | 26 | 6.0 |
| the same without the one session | 7.6 | 64 | 13 | 6.2 |

## The choice of priorities

The guess was wrong: nothing moved the p99, which belongs to writes. Runs that followed each other agree
better than runs of the same candidate, so the last column shows the machine's moods. The idle class also
has a price that was only reasoned about: beside any other busy process, a body would get 0.3% of a core
where it now gets 10%. All five were removed.

## Which core

Priorities say who runs first on a core, and the loss was in which core a thread is on. With compiles of the lowest
priority on the machine, the medium nightly run left them about half of its 16 cores. The kernel tends to wake a thread
near its waker, and workers wake each other all the time.

| 16 nodes on 16 cores, seconds | any core | a core for each node and its worker (chosen) |
|---|---|---|
| on an idle machine, alternately, under a profiler | 3.53, 3.77, 3.78, 3.87, 4.05, 4.17 | 3.43, 3.50, 3.54, 3.54, 3.59, 3.89 |
| beside those compiles | 6.9, 6.2, 6.3 | 3.4, 3.2, 3.4 |
| beside them and one busy process of ordinary priority | 5.2 | 4.6 |

The price is that a node can't leave a core that something else wants, or use one that is idle. So `tarn up` divides
all of its cores, however few the threads, and divides none if the threads outnumber them.

Clients pay some of that price. These are three runs each of the `bench-users` command above at commit 1e7c262, by when
the log had been given the right of way on the disk:

| 200 clients, ms | any core | cores of their own |
|---|---|---|
| p99 alone | 11.9, 4.7, 10.1 | 3.6, 4.1, 3.7 |
| p50 beside a nightly run | 2.2, 2.3, 2.0 | 4.7, 4.2, 4.0 |
| p99 beside a nightly run | 17, 14, 16 | 24, 20, 21 |

Both miss the aim of 10 ms beside a nightly run. The disk no longer hides the wait for a core, so the five candidates
above deserve another trial, as does holding only the workers to their cores. Neither has been tried since.

## A second trial, with cores of their own

Commit 058cbbd has the candidates. A *slice* is the time that Linux lets a thread run before it looks again, and a thread
with a shorter one may take the core from one with a longer. Each row is one run of `bench-users --no-changes --programs 20
--lat 1024 --lon 1280 tiny clients`, with shorter phases, on an idle 32-core machine. All are p99s, in ms.

| candidates | 200 clients alone | beside a nightly run | beside 20 programs | a tiny loop that reads, beside the run | one that writes |
|---|---|---|---|---|---|
| none (kept) | 11 | 22 | 58 | 58 | 105 |
| 0.1 ms slices for event loops, 12 ms for bodies | 4.2 | 39 | 69 | 44 | 96 |
| that, and only workers held to their cores | 11 | 45 | 63 | 47 | 105 |
| only workers held to their cores | 18 | 34 | 70 | 69 | 92 |
| bodies in the idle class | 5.3 | 25 | 80 | 56 | 109 |
| that, with all nodes in one session | 17 | 33 | 64 | 57 | 103 |

The aims are 10, 25 and 50 ms, and nothing came near them, so all were removed. The first column is one second of an idle
cluster, and shows how much one run can differ from the next.

Since the order on a core changes nothing, the next suspect is the disk, and it has not been tested. A new log grows by 1 MiB
every 256 syncs, and a sync that changes a file's size may wait for the file system's journal, which the blobs share. To tell,
run the same command on a file system in memory, and on logs that have reached their full size.

On 16 separate machines of two cores, whose traffic goes through tunnels, the network hides the rest. With 40 clients the p99
was 27 ms both alone and beside a nightly run of 768 x 960; with 200 clients on one machine of 8 cores, 45 and 53. A tiny loop
that writes had a median of 29 ms and a p99 of 196. Short slices gave 151, and the idle class 182, in one run of 100 loops each.

## A loan on a false timing

`network/full_disk_slows_a_step` failed in five of six runs on a busy machine, where its step took 8 to 9 s and not 5.4. Each of those runs had lent iterations that mostly sleep, and none
were lent back. A worker's first timing covers few iterations, and all the processor time of setting the launch up. It now counts only if the worker was running for half of it.
Eight runs then made no loan, and passed. What this costs loops that need an early loan has not been timed.

## Iterations that wait for others

**Waiting for a lower iteration.** An iteration may spin on a global that a lower one would set, while that one can't get a thread. So the
loop's first iteration starts first on its worker, and keeps its thread through its first 64 waits. For the others, each census names the
lowest iteration that has kept its thread for long (`execute/whereabouts.hpp`). Once that exceeds the program's *patience*, 4 s at first, and is
longer than all the work before it, the caller raises an *alarm*: it stops the loop, and runs only the lower iterations.

| the lower iterations | then |
|---|---|
| write a static | the loop becomes serial |
| don't | the loop starts again and waits for that iteration, and the patience grows fourfold |

A shipped call counts as the iteration that made it. A batch of lanes counts as its highest, and a loop that was cut short makes each call
of `lanes` alone.

**Waiting for another thread.** An iteration may also wait for a global that another of the program's threads sets. So a program that has started
threads captures its globals anew after each alarm, and waits for any iteration only four times its patience. Its single calls are watched in the same way.

**Stencils.** Tiles don't run in index order. If one outlasts the patience at a few planes, and computes meanwhile, the stencil starts again with four times
the patience. Its next sweep then goes element by element, as an ordinary loop.
