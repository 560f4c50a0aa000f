# Classes, admission and idle programs

## The problem

Nodes shared equally among programs, even idle ones. On three nodes of one core, a nightly run of 3.8 s took 91 s beside 19 others, printed no line in 285 s when memory was short too,
and took 73 s beside 100 idle programs. The 257th program was refused. Five readers with open steps made a write fail. It all had to be mended without root or control groups.

## Options for sharing time

| option | verdict |
|---|---|
| niceness alone | Reasoned only. Nineteen workers at niceness 19 outweigh one at 10, it can't be undone, and it does nothing for disks and links |
| SIGSTOP for lower classes | Reasoned only. A stopped worker answers no pings or reads, so its program would take it for lost |
| admission by the catalog | Reasoned only. It is a round trip for each step, and one more thing to lose in an outage |
| a bucket of processor time in each worker | Reasoned only. A program that is bound by disk never empties it, and workers that stop at different moments wait for each other |
| slots by the wall clock (chosen) | All of a program's workers stop together with no message, and a stopped program uses no resource of any kind |

## What each change gained

These are single runs of `bench-users`, on a machine that was busy with compiles. They show directions, not exact sizes.

| a reserved run beside 19 | times its time alone |
|---|---|
| before | 24 |
| paces, with a tenth of the time for lower classes | 2.06 |
| held programs made cheap | 1.34 |

The last step came from a profile. Held workers' pagers took 9% of the cores to open `/proc/self/statm` every 20 ms, and held callers' pings took 6%.

| 200 clients beside 20 programs, ms | reads' p99 | writes' p99 | small loops' p50, p99 |
|---|---|---|---|
| paces, four programs at once | 36 | 51 | 91; 24,389 |
| a load is heavy only if its worker has used 3% of a core (removed) | 3,738 | 3,901 | 6,596; 15,669 |
| ... or half the mean of the heavy ones (removed) | 72 | 116 | 6,683; 28,195 |
| leeway for small loops, three programs at once | 36 | 46 | 233; 18,970 |
| heavy from a quarter of the time, not a tenth; clients are separate users, on a core apart from the nodes' | 30 | 42 | 125; 690 |
| workers start at niceness 2, and go to 10 when heavy | 24 | 27 | 22; 223 |

The loops of 20 s were a trap. On a crowded node a small loop took 100 ms, so its program looked heavy and was held, and then its backlog kept it heavy. Judging by processor time
seemed the cure, and was worse: in a crowd of 20 nobody gets 3% of a core, so nobody was held at all. What worked was to make the small loop quick, by priority.

## Memory

Killing a waiting program's worker frees its memory at once, but a step that is longer than a turn would never end. Spilling always makes progress, but takes the disk just when a reserved run begins.
So turns within a class spill, and a higher class kills, if the replay is cheap and the program has not lately had one.

A program's need is a guess: twice what it holds. A scan fills any memory with its cache, so no need counts for more than half, and two programs always run.

## Old versions

A node can't tell whose upload it has refused for lack of room, or how much more will follow. So the writer's caller asks, after one plain wait has failed, and names four times as many readers each time.
That costs a replay of the step for each round. Freeing by the bytes that the step has yet to save would need only one.

## Small loops that waited for minutes

In the rehearsal of a night, clients' small loops had a p99 of 226 s while a node was rebuilt. The guess was that 0.5% of the time is too little, and that a pace should start high and fall.
But 0.5% is some twenty of those loops a second. A backlog spent a thread's leeway, and nothing woke the thread when it had earned more, so it slept until its next slot or turn.

It now sets a timer. A long piece overdraws the leeway by at most 4 s' worth, and a loop may have 20 ms of it and not 5, as a margin for a new worker's first. The three were measured only together.

| small loops without a pause, beside a reserved program and 12 others in 128M | loops a second | longest gap |
|---|---|---|
| before | 12.5 | 33.5 s |
| leeway for 1% of the time | 42 | 0.2 s |
| for 0.5% (chosen, as it takes no more from the reserved run than was stated) | 23 | 0.6 s |

A reserved run beside 19 took 1.27 times its time alone before, and 1.31 after, which is within the noise.

## Small loops in a crowd

| `bench-users peak`, single runs on a disk that others were using | small loops' p50, p99 in ms |
|---|---|
| as it is | 28; 306 |
| a worker gets nicer only after real use of the processor. Of 20 clients, 7 were lowered and not 10 | 36; 400 |
| and a thread offers its core only 2 ms after a rest | 57; 379 |
| and no idle polling at all | 22; 128 |
| only this: the node tells workers not to poll beside another heavy load | 25; 321 |
| that, with the first two | 28; 336 |

All were removed, as the one good figure did not come again. Up to 22 pollers wait for one core at a time, so polling stayed the first suspect, wrongly.

## The node's own rounds

Six clusters ran `bench-users peak` side by side on an idle machine, three times, with folders in memory. Each row adds to the one above, and gives the medians.

| p99 in ms | reads; writes; small loops, beside 20 programs | reads, while those start |
|---|---|---|
| as it was | 38; 45; 184 | 334 |
| workers start one at a time, and new programs are paced among themselves | 37; 44; 167 | 403 |
| a worker gets nicer only after real use of the processor | 35; 44; 153 | 196 |
| no polling beside three other workers | 38; 45; 176 | 363 |
| longer slices for paced workers, so that others pre-empt them | 36; 44; 165 | 685 |
| heavy workers at niceness 16 | 39; 47; 144 | 387 |

All were removed, and so was offering the core more often, which was worse in one run. The clue was that reads had a p99 of 6 ms with no program running. A trace of one core's switches showed that the node's loop was
busy for 25 ms, four times a second. It looked at all its 40 workers in a row, and read the scheduler's figures twice for each of its threads, most of which were idle ones that lend files.

It now pauses between workers, and reads only its loop's own wait. Spare lending threads end. These were measured only together. Three runs on an idle machine gave 7 ms for reads, 12 to 13 for writes and 54 to 87 for small loops,
where an earlier run had given 26, 35 and 118. Reads still have a p99 of 190 to 650 ms while 20 programs start at once, and the cause of that is not known.

## The night

In `bench-users night`, the nodes, programs and clients shared four cores of a busy machine. The run took 40 s alone, and 179 s besides the outage. Its lines were right and no client had an error, but the 19 other programs saved no cycle.

| part | seconds |
|---|---|
| the first cycle | 35 |
| a node is lost and rebuilt | 40 |
| from the return of power to the next line | 46 |
| the rest, after the caller is killed | 57 |

After the outage the clients make up for two minutes of calls, and those go first in any class. In a sample from an earlier run, the reserved workers then had a third of the processor time that nodes and workers used.
A node also has only 40 MiB for 40 workers. `--scale` makes the night larger beside the same clients, but no such run has been finished.

The outage itself kept the four cores busy, since every waiting call tried again each 50 ms, and checked for spare descriptors each time. Pauses now grow to 300 ms, and the check is made four times a second. The gain was not measured.

## What is left

Beside a reserved program, 19 held ones and the nodes take 17% of the cores, not counting polling. That is most of the way from 1 to 1.3. With bodies that use no processor they take 3.5%,
so the rest is the lower class's tenth and the saves that it causes. A twentieth should meet the target of 1.25, but would double how long a held program keeps its locks. It was not tried.

## The thresholds

A program is idle after 2 s with no open step. While the cores are busy, about three programs of a class work at once.

A program that is held back starts no iterations and saves no blocks, so it leaves the cores, disks and links alike.
But loops that take under 20 ms of each thread go on even then, and while it waits for memory, for up to 0.5% of the time.

If the heavy programs of a class don't fit in a node's `--memory`, they take turns: users first, and then each user's programs. At least two run at once,
and one that needs no more than an equal part never waits. A turn lasts a second for each 20 MB of `--memory`, from 5 s to 5 minutes. A program that waits keeps its
unsaved writes, on disk if need be. With `--memory` of 64 MiB or less there are no turns, as they would free too little.

A higher class gets up to nine tenths of the memory. To free it at once, a node may end a lower class's worker, whose step is then
replayed unseen. That happens only to a step with under a minute of work, and to a program at most about once in ten minutes.

While a reserved program is hard at work on a node, that node spends a tenth of its time on backups and restores. A write of a single element takes no reader's snapshot.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/node](../docs/internals/node.md) and [operate/classes](../docs/operate/classes.md).

### Paces

In a closed slot, a worker starts no iterations, but still serves other workers' reads and calls. Each thread has a
little leeway, so that small loops finish at once.

### Turns at memory

A program that waits for a lock doesn't count as heavy, so it never holds back the lock's owner.

To free memory for a higher class, a node kills a worker if its caller has said that a replay would be cheap. Otherwise
it only lowers the worker's allowance, so that it spills.

### Old versions

Tarn never takes one from a class above the writer's. In the writer's class, it spares the same user's programs, and
users who keep less than one of those does. An export counts as its user's highest class. A backup gives way only to
reserved programs, and then starts again.
