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

## What is left

In the rehearsal of a night, with 40 MiB a node, the run took 3.5 times its time alone, and the trap for small loops came back: beside a reserved run, a client that once looks heavy gets 0.5% of the time,
and its backlog keeps it heavy. A pace that starts high and falls with the time that a program has had would let it out.
