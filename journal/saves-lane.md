# A lane for large saves

## Problem

Saves are three fifths of the nightly run's bytes. They went to two peers, on the one bulk connection to each. On virtual machines one connection carried 22 to 210 MB/s,
and four to the same peer twice that. The field's save also begins when the lookups do, and those took over half of the run.

## Options

The test bed is `./run bench scale network calm --machines 6 --racks 6 --mbit 200 --memory 1G --tmpfs --lat 768 --lon 1280 --cycles 3`, on four cores of a busy 32-core AMD EPYC
machine, with BBR. Its links have one queue of 50 ms and no delay, so **one connection fills them**, and it can't show what several gain. Each figure is one run, and every line was right.

| design | seconds | of which lookups | links busy |
|---|---|---|---|
| one connection, as before | 11.5, 12.0, 12.3 | 6.5 to 7.0 | 65 to 68% |
| four connections | 12.0 | 7.1 | 67% |
| four, marked as bulk data, where queues have priorities (chosen) | 9.7; 12.2 at a load of 60 | 4.2; 4.5 | 80%; 68% |
| four, paced by the kernel while packets queue and programs are sending | 12.8, 13.0 | 5.8, 7.6 | 61 to 62% |
| the same, with six other settings | 12.5 to 14.6 | 6.9 to 8.0 | 58 to 64% |
| four, whose receivers offer windows of 6 to 32 KB | 12.3 to 14.6 | 5.9 to 7.3 | 61 to 68% |

**Pacing lost**, and was removed in the commit after the one that added it. It cut a node's saves to a tenth of the link, and the programs did not take the rest. A lookup is a chain of
messages, so it suffers from any queue, and a sender can't empty the queue in front of another machine. Its first version counted what workers had given to their connections,
which came in bursts of 16 MB. The second asked the kernel what had been delivered.

**Holding the save in the worker** was not shown to gain either, and was removed in the same way. It let an overlapped save only trickle while the worker's connections to other machines had 2 MB waiting.
With `--machines 4 --mbit 500 --lat 1024`, runs took 9.4 s without it, 9.3 s with it, and 9.7 s with a threshold of 0.6 MB. Lookups took 5.4 to 5.6 s in all. Holding on for 100 or 400 ms
longer gave 13 and 17 s, but the machine was overloaded. At that size a save is only five of its windows, so it was also tried on eight virtual machines, with three seeds in turn.
The differences are within the noise. Their queue is in the tunnel, where the marks do nothing either.

| | seconds | their lookups |
|---|---|---|
| 69268e0c, before the saves' lane and other work | 16.4, 13.8 | |
| 3fbf0695, with the lane | 14.3, 12.7, 10.7 | 6.3, 6.6, 5.4 |
| held at 2 MB | 12.6, 10.3, 10.9 | 6.2, 5.3, 5.9 |
| held at 0.6 MB, and for 100 ms longer | 11.3, 12.2, 10.7 | 4.1, 6.9, 4.3; later phases lost a second |

The lane was not timed there by itself. Letting the quicker replica pass a blob on was not tried: each machine's link was the limit, and that sends as many bytes.

So where every queue is first in, first out, a save still delays a program's traffic.

Several connections can bring a blob that says "more follow" after the last one, and the receiver would wait 100 ms for them. So copies are numbered (`blobs/overtaking.hpp`).

## Echoes

The same runs showed that the link meter's echoes were 47 of a node's 235 MB. A link whose device is moving a third of the usual rate now sends none, which left 10 MB.
