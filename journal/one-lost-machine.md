# What one lost machine costs a scattered step

## The problem

On 128 machines beyond memory, one machine's power was cut during the save of the nightly run's scattered step. The run took 143 s, where a calm one had taken 82 on a quicker fleet. The step's convoy, of 23 s,
ran again for 29. The next stencil took 17 s and its save 5, against 11 and 1. The aim was 1.15 times the calm time.

The convoy had been [resumed](repeating-scattered-loops.md), and that had made it slower. Eight nodes on one machine showed why: the calls and the sum kept seven eighths of their iterations, and the lookups 22%.
What is not sealed lies in nearly every block, so the loop made its whole pass over the disks again, after it had resent the rest.

## The changes

| change | what it gains by itself |
|---|---|
| [The whole tape is kept](#the-tape) | On 8 nodes, 87% of the lookups are resumed, against 22%. On 128 machines 99.1% are |
| The news of a finished iteration takes 4 bytes, not 8 | By count, 13 GB of the 69 that 128 machines would resend |
| Its origin marks it with one look-up | Marking was 15% of the resending's processor time, at 48 ns each on the event loop. It was not profiled again |
| [One loss counts once](bugs/one-loss-counted-twice.md) | The next stencil stays at its homes: 12.6 s and a save of 0.7 |
| After one loss, rewritten arrays are hashed only for a loop that was long | 1.2 s lay between the replay and the small sum that had failed. By reading, that was the hashes |

## The tape

A tape was held to a thirtieth of the disk's time. The lookups' needs up to a third on the slowest disks, but those disks are mostly idle, and threads wait for them for an eighth of their time.
So the share is now a third for a thread that waits for under a third of its time, and falls to a thirtieth for one that always does.

With no limit at all, a calm convoy on 128 machines took 16.4 s, and its threads waited 12.5% for the disk and the store. Eight first convoys of other builds on those machines, which had the old limit, took 16.3 to 20.3 s,
and waited 10 to 22%. So no cost showed, in one run.

A share that falls in proportion to the waits was tried in that run by counting. It would have turned the tape off at 13 to 17% of the seals. A flat third would have at 0.2%.

## Where the time goes now

This is that run, with a machine's power cut in the small sums after the first convoy. It took 90.9 s, of which the loss was 14.7: **1.19 times** the rest. It still took the hashes.

| seconds | |
|---|---|
| 0.9 | the sum that failed, until the connection was refused |
| 8.8 | resending 56 GB of sealed writes and news. Threads waited for credit for 3.8 s, and the most awaited machine had 1.5 cores stolen |
| 2.4 | the lost machine's 0.9% of the iterations, which lie in its blocks, and so on its neighbours' disks |
| 1.4 | applying the writes |
| 1.2 | the hashes |

A loss during the save also costs what had been uploaded, and what the next stencil had done: up to 3 s more.

## What stands in the way

- **Every sealed write is sent again,** though 127 of 128 homes had theirs. For homes to keep them, they must know which of the writes that they hold were sealed, and by a survivor. That is a new protocol, and was not built.
- Sending only the news first would let the 2.4 s overlap the writes. But resent writes would then share an outbox with new ones, and must stay off the new tape, or they would count twice. Not built.
- **A machine that falls silent, and refuses nothing, takes longer to give up:** 3.8 s in a step's first loop, and as long as the unsaved work has taken after that, up to 10 s. On 8 nodes, a pause after a convoy of 5.8 s was
  given up after 5.8. That is about what the replay then costs, so a shorter wait would only trade losses against pauses.
- **A stencil at its homes starts again everywhere.** That costs up to its own 11 s. Only [lots](lots.md) keep its work, and they cost a calm run more.
- Homes after the loss, and repairs, were not measured by themselves. The next convoy took 20.0 s, where calm runs' second ones took 16.6 to 24.7.
