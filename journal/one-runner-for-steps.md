# One runner for steps

**Problem.** A loop was retried by seven nested loops: `in_step`, `run_as_one`, `LoopTry::run`, `LoopTry::launch`, `run_to_lowest_failure`, `Chain::persist` and
`see_through`. Their rules read the clock, slept and pinged, partly under the chain's mutex, so testing one took a real cluster and up to a minute. Over a dozen places told faults
apart by their messages' text. [Two late answers](bugs/late-answers-under-load.md) had no test.

**Choice.** `recovery::Machine` takes a typed cause and the time, and gives an action. Pings and checks of the cluster are actions too, whose answers come back as events.

| loop | now |
|---|---|
| `Chain::persist`, `LoopTry::run`, `LoopTry::launch`, `run_to_lowest_failure` | `Runner::run`. The library gives it a function that revises the job, and has no loop of its own around it |
| `in_step`, `run_as_one` | `in_step`, which asks the same machine. It can't join the first: it calls the work again, and so has to be outside it on the stack |
| `see_through` | `run_rounds`, for single calls too. It polls a launch's workers, and the machine says whether to go on, use a stand-in or cut the launch short. None of that starts a new try |

## A typed reason

The catalog stores each edit's `Status`, and a node refuses another release's program with one. So the old bytes had to stay readable both ways.

| option | verdict |
|---|---|
| more values of `Code` | every test for `kNoWorker` or `kBusy` would have to list their kinds |
| one more field, and a new format | 0.3.0 could no longer read why it is refused |
| leave the field out where it is stored or crosses releases | the handshake needs a reason itself, and the next stored `Status` would be a trap |
| **a flag in the code's byte, and the reason after the message if there is one** | one without a reason has the old bytes |

`tarn up` still searches text in two places: for a taken port and a full disk. It may have only the last line of a dead node's log to go by.

## What went wrong

- One branch was on whether a message was *empty*, which told a rehearsal's verdict from news at second hand. The first pass gave the reason to four of the six places that
  make that verdict. The library's tests passed, and the others were found by reading.
- At first any check of the cluster that took a second counted as an outage, and cleared the count of unexplained faults. But the check asks the suspect's worker, so a body that stalls
  its workers would have been excused again and again. A review found it. The model had let that question take no time, and with a second for it a loop ran for 15 hours.
- The simulation passed on its first run, which said little. So six faults were planted in the machine, one at a time:

| planted | caught by |
|---|---|
| patience doubles at any second silence, as it did | seed 43: 18.0 s, for a bound of 6.0 |
| an old report of an outage fails the loop, as it did | seed 23: an error 3.8 s late |
| the wait for an outage counts against the loop, as it did | a scripted test only |
| faults from outside count against the loop | seeds 213 and 443 |
| an unknown outcome is tried again | seed 2: two commits |
| a lost snapshot is kept | seed 3 |

The simulation's 12,000 runs take a second. It runs the machine and the table of nodes. The runner, with its threads, is left to the fault tests.

## What it costs

Four nodes of one thread on four cores, of a machine that was busy with other work. The builds took turns, and they differ in other changes too. The nightly run is 512 by 640,
and all gave the same lines.

| build | nightly run, s | a small loop in a step, ms | replay of 2,000 puts, ms |
|---|---|---|---|
| 0.3.0 | 1.57, 1.10, 1.60, 1.35 | 0.80, 0.52, 0.47, 0.66 | 1,876, 803, 1,127, 1,513 |
| with the machine and the runner | 1.33, 1.31, 1.34, 1.36 | 0.62, 0.60, 0.62, 0.87 | 2,183, 1,386, 1,193, 1,287 |
| also split by job, and with one launch for a run of writes in a replay | 1.15, 1.40, 1.43, 1.31 | 0.52, 0.52, 0.65, 0.87 | 16, 14, 7, 11 |

The noise would hide a tenth. Loops still take a launch each: one that throws at its call can't wait for the next.

It was meant to make the code smaller, and it added 1,170 lines to `src/caller` and `src/worker`. No rule went away, and each new part needs its declarations.

## When a loop gives up

| what ended the try | what follows |
|---|---|
| somebody killed or paused a worker, or a node restarted, fell silent or lost the program's connection | another try, always. A node that has lost its worker twice is passed over |
| a worker ended by its own doing: it exited, crashed, passed a limit or ran its machine out of memory (`Reason::kOwnFailure`) | the sixth such end fails the loop. Later tries have the workers to themselves (`turns.cpp`), so the blame falls on the right thread |
| another thread's body crashed | another try, with the workers to itself |
| anything else, such as a worker that stalls unpaused on a node that answers | the loop may be the cause. It fails after more than eight of these in 60 s, with no fault from outside between them. The count starts afresh, up to 1,000 times, if a try made progress for a second and then lost another node, or for a minute and lost any |

When faults have gone on for 10 s, the caller checks that the snapshot's groups all serve, and that the node that was blamed
is not cut off with some of their majorities (`obstacles.cpp`). It waits until that is so, or fails the loop a minute
after the first of those faults, and no less than 30 s after the check began. `TARN_WAIT` replaces the 30 s. Workers keep to 30 s, and if one
gives up sooner than its program would, the caller makes this check for the rest of the time.

An error is not held up by another thread's recovery: a step can be rolled back or given up while an earlier one is replayed. If a try's
report of an outage has waited for over a second all the same, the try is made again.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md).

### Recovery

Unsaved writes are never replicated. Instead, the caller logs each launch that wrote, and each of its own writes
(`step.hpp`). After any failure, `runner.cpp` makes a new workspace,
takes a new snapshot if it must, checks that what the step has read is unchanged, and replays the log. The check
includes a hash of each file that bodies have read.

A replay need not repeat all the work. Scattered loops resume. After a loss, earlier steps are
saved before the present one goes on. And if the step has written only small arrays, in blocks that it has read or overwritten, the
caller keeps those blocks as a *checkpoint*, which a replay puts (`checkpoint.hpp`).

The state machine that decides on retries has no thread, clock or socket, so `tests/recovery` can simulate it. It goes
by a fault's code and `Reason`, and never by its text.

### Failures in bodies

A loop must also end whenever the serial loop would, though its iterations run in another order:

- An iteration after a failed one may never end. So the caller waits only a limited time, and then runs just the
  iterations before the failure.
- An iteration may spin on a global that an earlier one would set. So if one runs for over 4 s, and for longer than all
  the work before it, the caller stops the loop and runs just the earlier iterations. If those write a static, the loop
  becomes serial. Otherwise it starts again with four times the patience.
