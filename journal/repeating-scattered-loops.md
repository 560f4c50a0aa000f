# Repeating scattered loops

## The problem

A lost worker restarted a scattered loop everywhere, so a loop that was longer than the time between faults never ended. A slow
worker set the pace. The nightly run's lookups and calls are its longest phase, and beyond memory a replay is a second pass over the disk.

## The design

**An iteration is atomic at the worker that finishes it.** Records that are still on their way mean nothing, and are dropped at a fault.

1. Each thread copies the writes that it sends, and notes which iterations it has finished. From time to time it lets its running
   iterations end, and *seals* what it has noted. What is sealed outlasts the workspace, in pages that may spill.
2. After a fault the caller makes a new workspace and replays, as before. A loop that it has tried already is *resumed*.
3. The survivors send their sealed writes to the new homes, and tell each iteration's origin that it is finished.
4. Once all of that has arrived, the origins start the other iterations. A sweep reads only the blocks that those need.

So an increment counts once: the new workspace starts empty, and each iteration is either in one survivor's pages or is run.
No body need repeat itself, and no parcel needs a name.

A worker's pages count only if it took part in the try before, as others may have run its iterations in a try that it missed.
They are also dropped if an array that they read has changed, or has been written again by a replay. Whatever a thread can't
account for, such as output or a write in place, it doesn't seal. Dropping any pages is always safe, and dropping all is the whole replay.

## What was rejected, by reasoning

| option | why not |
|---|---|
| Senders keep each parcel under its lot and try, and receivers use accepted tries | Records hop, so a lost worker's lot has descendants everywhere. It needs bodies that repeat themselves, and keeps records as well as writes. |
| Run again the iterations whose results were at the lost home | They read all blocks, so it is a second pass over the disk. |
| Cut the loop into ranges of iterations, and save each | One pass over the disk for each range. |

## What the first design lacked

| found by | problem | cure |
|---|---|---|
| the nightly run under a kill every 3 s | The stencil's save overlaps the lookups, and got only half of the processors. Each loss undid both, and the replayed field dropped all that was sealed. It made one cycle in 43 s. | After a loss, earlier steps are saved before the present one goes on. |
| the same run | A node whose worker was killed twice in one operation was left out for a minute, so 5 of 8 nodes worked. | It must be hit twice in a row, or far more often than others, and only a few are left out in all. |
| `hangs/step_starts_again_at_each_fault` | All workers die together, so nothing sealed survives. | Once a step has lost work, the caller keeps its written blocks if they are small. |
| reasoning | A loop that reads what a replayed loop wrote would lose its work at every fault, as bodies may read clocks. | From the second loss on, the homes hash that array. A calm run hashes nothing. |
| drawn loops | A loop that writes its own elements in place sealed nothing. | After two losses it logs those writes too. |
| `SmallMemory.RefusesALoopThatWritesTooMuch` | A full disk dropped the sealed pages, the resumed try failed for that, and this passed for a fault from outside. The loop was tried 85 times. | A step that has filled a disk seals nothing more. |
| a profile | Copying raw records took 1.9% of the nightly run's processor time, at 16 bytes each. | The tape takes the packed batches that are sent anyway, at about 9. |

A record that hops carries values that a lost worker may have read. The worker that finishes it sees which array they came from, and claims
all of that array as read. So a resumed step may conflict where a calm one would not.

## Slow machines

The cost model hardly relieved a slow node. It moves no records once sweeps are paced, and it prices a copy of a block against one loop of a convoy
at a time. Scouting, receiving, holding writes and saving all follow the homes, so only other homes relieve a machine that stays slow.

**Resuming with other homes lost, and was removed.** The time to scout an iteration or run a record showed each node's speed. Once a node under 0.62 of
the usual speed had lost as much time as resuming would cost, the loop was resumed with fewer slices there. On 128 rented machines beyond memory,
that happened twice in each cycle. The four restarts cost 32 s, and the last tries still took 42.6 and 39.4 s. The slow machines changed from spell to
spell, and beyond memory nothing is sealed until the sweep begins. The rule looked only at the worst node, and among 128 there is always another.

**Handing over the end of a sweep was kept.** On 400 machines everybody idled for 10 s of a convoy's 45, until the slowest had ended the first sweep.
Letting idle workers begin the second sweep early would gain nothing, as the slowest has its own still to do. So it gives ranges of packed records to idle
workers, which read the blocks from the store. That predicts nothing and restarts nothing. It lost on separate machines, and was [rebuilt](sweeps-without-barriers.md).

## Measurements

`bench/uneven/lookups`, on eight cores of a machine that was busy with other work, at four times memory. Every run is shown. None was repeated on an idle machine.

| | seconds of the second convoy | of the whole run |
|---|---|---|
| 9ccf3457, calm | 5.3 | 17.3 |
| calm | 4.9, 4.9, 5.2 | 19.0, 18.8, 19.7 |
| calm, with no lots, sealing or handing | 4.1, 4.6, 4.6 | 18.0, 17.4, 17.6 |
| a worker killed at four fifths of the calm time, where a whole replay would take about 8.8 | 6.8, 7.5 | 21.3, 22.0 |
| a worker killed after each half of it, six times | 18.5 | 32.6 |
| two busy loops on one node's core | 4.5, 4.5 | 18.1, 18.7 |

So a calm run takes about 1.08 times as long with lots and sealing together, and their parts are not known. The last row shows nothing: few ranges were
handed over, so the busy loops probably did not slow the node.

## Waiting to seal

On an idle machine `link_surfers` took 1.26 to 1.48 times as long as in 9ccf3457. Each of its iterations is a chain of 1,500 dependent reads. The first seal is due after 60 ms, and a thread then starts nothing,
so the few running chains have their round trips to themselves. Each thread spent 150 to 200 ms on its seals, in a loop of under a second. The rule that an interval is 30 times the last wait comes too late for that.

| option | verdict |
|---|---|
| Seal nothing in a first try's first second | Every loop would lose that second at a fault, though most wait under a millisecond. Not built. |
| Note from the start, so that the first wait seals something | It only moves the wait, and the shortest loops would pay for a tape. Not built. |
| Give a wait up once it passes a 30th of the loop's age, and try again at twice the age | Chosen, but only until a fault. A resumed try waits as before, so repeated faults still leave progress. |

These are seconds on three nodes that shared three cores of a busy machine, run in turn.

| | 9ccf3457 | `TARN_LOTS=never` | the default |
|---|---|---|---|
| before | 1.20, 0.74, 0.79 | 0.69, 0.87, 0.75 | 1.00, 1.60, 1.38 |
| after | 0.76, 1.16, 0.89, 0.91, 0.90 | 0.95, 1.19, 0.87, 0.93, 0.88 | 0.98, 1.11, 0.93, 0.84, 0.84 |

The cost is that such a loop may lose all its work at its first fault, until it is about 30 times as old as its wait. A nightly run of 4,096 by 5,120 put off 2 of about 1,700 seals. No test requires that a seal is put off, as that rests on timing.

**`pulse_fold`** had slowed by 27%, and sealing was a wrong guess: its profile was the same with `TARN_LOTS=never`. Since `lower_to` came, g++ no longer inlined the merging of a logged increment. Passing increments on took
0.53 to 0.63 processor seconds, against 0.33 to 0.42 in 9ccf3457. With that function and the two around it inlined, it takes 0.35. Inlining only the inner two gained nothing.

## What is left

- A resumed try sends all sealed writes again and scouts the rest anew. That was about 2 s of a calm 4.9, so faults that come at twice that rate leave little for new work.
  On 128 machines, marking finished iterations one by one was the second dearest thing on a worker's event loop. Survivors could keep the writes that they hold as homes, and their queued records.
- In memory, only the cost model moves records.
- A reduction with the user's own operator is replayed whole.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/exchange](../docs/internals/exchange.md).

### Resuming after a loss

| work is | when |
|---|---|
| not sealed | Since the last seal, a body has printed, failed, used a file, written in place or carried a call's result. The reduction has the user's own operator. Or no fault has come yet, and the tape has grown by over 80 MB a second or [its part of the disk's rate](one-lost-machine.md#the-tape), or earlier loops' take an eighth of the memory. |
| dropped | Its worker missed a try, in which others may have run its iterations (`placement/tries.hpp`). The step has filled a disk. Or an array that it read has changed. |

Until a fault, a seal that is slow to come is [put off](#waiting-to-seal). After two losses a loop writes nothing in place, which is slower but can be sealed. An array that a replay has written again counts as changed, since bodies may read clocks. From the second loss on, the homes' hashes of it can
show that it is the same.
