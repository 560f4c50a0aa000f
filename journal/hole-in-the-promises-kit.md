# A hole in the promises' kit

Until 0.6.0 was released, the kit accepted a wrong state that a `model` caller had read back, unless an inspector also saw it. So the verdicts on B4 (shipping or fetching never
changes an output) and D14 (a body computes what a serial loop would) are weaker than they say, in [fault-tests](fault-tests.md), [last-check](last-check.md),
[check-of-the-cures](check-of-the-cures.md), [check-of-slow-machines](check-of-slow-machines.md) and [check-of-0.6.0](check-of-0.6.0.md). The kit has since been mended.

`fault-check` was read for the same hole, and doesn't have it:

- A model records the digest of its *serial* copy as what each call writes, and the digest of what it really *finds* as a read (`Modeller::read_back`). It does so before it takes that state for its own.
  A wrong state is then a value that nobody wrote, which no serial order explains (`Verdict.AnAcknowledgedWriteMustCountOnce`).
- If all its calls were saved, it also compares the two itself, and nothing excuses a difference (`Verdict.NothingExcusesAWrongAnswer`).

A model reads back after only half of its calls. So a wrong element that the next call overwrites unread goes unseen, unless an inspector sees it first.
