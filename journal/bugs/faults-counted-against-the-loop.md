# Faults were counted against the loop

**Showed as** `promises/worker_killed_again_fails_loop`, `promises/restarts_in_turn_fail_loop`,
`promises/gives_up_after_many_faults`, `loops/worker_deaths_add_up` and `promises/split_holds_loop_without_error`. A loop
failed after some kills or restarts though every block had a majority, and a cut between the nodes held one for five minutes
and then blamed a node that answered.

**Cause.** `Chain::recover` counted lost workers and failed tries, whoever had caused them, and never asked whether
there was a way forward.

**Fix** (`caller/loops/setbacks.cpp`).

- A node says whether a worker ended by its own doing (`node/worker_ends.hpp`). Only those ends count, up to six. A worker that
  sends itself `SIGKILL` or the like dies of `SIGSYS` instead, so a body can't pass for an outsider. A kill by the kernel for
  lack of memory counts as the worker's own.
- A node that loses the loop's worker twice is passed over.
- Kills, restarts, and a node that stops answering wipe `FaultRun`'s slate. It now bounds only troubles with no cause in
  sight, and has its limit of 1,000 runs back, as its test does.
- Once faults have gone on for 10 s, the caller asks whether all groups serve, and whom the blamed worker can reach
  (`way_forward.cpp`). It waits for both for up to a minute, and then fails with what is in the way.
- Any fault renews the one wait for space, the tally of bad disks, and the tries under a reader's brief locks.

Asking only once after each fault lost: a cut that comes and goes is there just after every try that it ends.

**Tests.** `Pass/RepeatedFaults`, `loops.FaultRun` and `loops.Split` stand for the cases, which take 30 to 170 s each.
All five printed `right`; the split gave its error after 66 s.

**Cost.** One new message to workers. Without Landlock there is no system call filter, and a body that kills its own worker with
a signal is tried for ever.
