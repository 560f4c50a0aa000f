# The journal

Each entry records one design decision: the problem, every option that was tried with its figures, and why one was chosen. Entries describe the code of their day,
and many end with the finer rules that the manual leaves out.
[The manual](../docs/architecture.md) describes today's. [bugs/](bugs/) has a note for each loss or wrong answer.

## The nightly run

- [Why the nightly's machines are half idle](idle-machines.md)
- [Why bodies wait for a core beside idle cores](run-queues.md)
- [What the fixes since 0.6.0 cost](cost-of-the-fixes-since-0.6.0.md)
- [Where the nightly's time goes on 400 machines](where-the-time-goes.md)
- [What a machine pays for the nightly run](machine-budget.md)
- [The nightly run's budget](nightly-budget.md)
- [The nightly run after the engine's fixes](nightly-after-the-fixes.md)
- [The nightly run on separate machines](separate-machines.md)
- [From 16 nodes to 1,000](scaling.md)
- [A thousand nodes, of which fifty are cut off](thousand-nodes.md)
- [The baseline, and the nightly run since](baseline.md)
- [The targets of release 0.6.0](targets.md)
- [What the fixes since 0.4.0 cost](cost-of-the-fixes.md)
- [Earlier figures of the nightly run](earlier-figures.md) (**superseded**)
- [The targets of release 0.4.0](targets-of-0.4.0.md) (**superseded**)
- [The figures of release 0.4.0](figures-of-0.4.0.md) (**superseded**)
- [Figures from before release 0.4.0](figures-before-0.4.0.md) (**superseded**)

## Loops and steps

- [Comparing a replay with the first run](comparing-replays.md)
- [Loops that are made of several](loops-of-parts.md)
- [Checks before a commit, and drawn thresholds](checks-before-a-commit.md)
- [Groundwork for the engine](engine-groundwork.md)
- [What the loop engine's shortcuts assume](engine-shortcuts.md)
- [One runner for steps](one-runner-for-steps.md)
- [Deferred steps](deferred-steps.md)
- [Serial loops, inner steps and lapsed names](step-meanings.md)
- [Lean launches](lean-launches.md)
- [Tiny loops and single elements](small-operations.md)
- [Resident steps](resident-steps.md)
- [Plans for repeated loops](plans.md), and [the interiors that failed to replace them](interiors-on-workers.md) (the second is **superseded**)
- [Streams](streams.md) (**superseded** by [engine-groundwork](engine-groundwork.md))
- [Ordinary programs](ordinary-programs.md)
- [Bodies that write lines, and loops over plain memory](lines-and-tiles.md)
- [Scattered minima, and quantiles in a few passes](limits-and-quantiles.md)
- [Serial loops run in the program](serial-loops.md) (partly **superseded** by the next)
- [A serial loop runs on a worker, unless it needs the program](serial-loops-on-a-worker.md)
- [The stencil form](stencil.md)
- [A reduction's rows in vectors](reductions.md)
- [Everyday loops](kernels.md)
- [Patches or whole blocks, when a loop changes a little of everything](sparse-updates.md)
- [Data beyond memory](out-of-core.md)
- [Who gets a core first](scheduling.md)
- [Keeping cores awake](idle-polling.md)
- [Taking the nodes out of the way](shortcuts.md)

## Scattered loops and the cost model

- [Checking the cost model's predictions](checked-predictions.md)
- [What a scattered step waits for among 128 machines](local-sweeps.md)
- [Choosing where a call runs](decision-rule.md)
- [Shipping code, and where blocks live](code-shipping.md)
- [Batching reads without help](batching.md)
- [One exchange for scattered work](exchange.md)
- [Records that wait packed, by range, and travel directly](records-by-range.md)
- [Sweeps without barriers, and handing that pays](sweeps-without-barriers.md)
- [Fewer bytes for a record](packed-records.md)
- [Parcels with one record for each block](thin-parcels.md)
- [Hot spots among millions of blocks](handovers.md)
- [Moving an iteration that holds memory, or has made a call](moving-any-iteration.md)
- [Sending iterations to their data](visits.md) (**superseded** by [exchange](exchange.md))

## Slow and lost machines

- [What five ways of moving work gain](trial-of-five-mechanisms.md)
- [What one lost machine costs a scattered step](one-lost-machine.md)
- [Lots and receipts](lots.md)
- [Lending a stencil's tiles](lent-tiles.md)
- [Repeating scattered loops](repeating-scattered-loops.md)
- [Slow spells, and when to give a node up](slow-spells.md)
- [Slow and half-connected machines](slow-machines.md)
- [Waiting for a slow machine](waiting-for-slow-machines.md) (**superseded** by [slow-spells](slow-spells.md))
- [Sharing out a lost machine's work](lost-machines.md)
- [Telling a stopped node from a busy one](silence.md)
- [A step's snapshot while its caller is silent](silent-callers.md)

## Compiling bodies

- [Compiling a body several times without false attributes](body-versions.md)
- [Vectorising a plain loop](dense-rows.md)
- [Staged bodies, and plans on the same mechanism](staged-bodies.md)
- [Keeping a body's arithmetic to its serial value](expressions.md)
- [One NaN](one-nan.md)
- [A precompiled `tarn.hpp`](precompiled-header.md)
- [Fortran](fortran.md)
- [Debugging a body](debugging.md)

## A body's variables and surroundings

- [What a body still sees otherwise than a plain loop](what-a-body-still-sees.md)
- [Globals that main changed](globals.md)
- [The state of a body's thread and process](ambient-state.md)
- [Telling whether an initialiser only gives a value](rehearsals.md)
- [Scratch space in a static or thread_local](scratch-space.md)
- [The state of system libraries](system-libraries.md)
- [Guards against silent differences](guards.md)
- [Where the code assumed more than its libraries promise](assumptions.md)
- [The manual's last caveats](caveats.md)
- [Confining and starting workers](worker-confinement.md)
- [Noticing refused calls, and the files of tasks](refusals-and-files.md)

## Storing and saving

- [The default layout](layout.md)
- [Encoding blocks](encoding.md)
- [How a node stores blobs](storage.md)
- [From a decoded block to three durable copies](saving.md)
- [What a saved block costs](save-cost.md)
- [A lane for large saves](saves-lane.md)
- [The store's part in a stencil's tail](slow-replicas.md)
- [Writing a block once, as both spill and replica](write-once.md)
- [The snapshot and commit protocol](commit-protocol.md)
- [Locks, and snapshots that must not starve](locks-and-starving-snapshots.md)
- [Pauses give the loser of a race its turn](pauses.md)
- [One commit decides an extension](extensions.md)
- [Copies, tags and undelete](clones.md)
- [Replacing an array](replacing-an-array.md)
- [Versions that nobody has to remember](versions.md)
- [Format 5](format-5.md)

## Named steps

- [What a ledger can't know](what-a-ledger-cannot-know.md)
- [Five rules for jobs, with one owner each](five-rules-for-jobs.md)
- [A ledger for each job](ledger.md)
- [Named steps go by two kinds of evidence](named-steps-need-proof.md) (**superseded** by [ledger](ledger.md))

## Replication and recovery

- [Rollbacks that stay unseen](rollbacks-that-stay-unseen.md)
- [Replication and the shared log](replication.md)
- [Placing replicas, and moving them](replica-placement.md)
- [Splitting groups](splits.md)
- [One founding for the whole cluster](founding.md)
- [Copies are not the cluster](copies.md)
- [Resuming beside an empty disk](seals.md)
- [What an accepted loss serves](accepted-losses.md)
- [Backing up a cluster that serves](backups.md)

## The network

- [Routing, from 3 nodes to 1,000](routing.md)
- [Probing a link only when there is cause](idle-links.md)
- [Large packets, where they work](large-packets.md)
- [Judging a link that is full](full-links.md)
- [Hundreds of nodes that start together](starting-together.md)

## Python and files

- [One world for a graph, and a witness beneath it](world-and-witness.md)
- [A replacement depends on its program's first read of the array](past-reads.md)
- [Sending installed packages' options was built, and lost](options-of-installed-packages.md)
- [Files and Python](files.md)
- [How an export restores exactly](exact-backups.md)
- [Imports and exports on the nodes](imports-on-nodes.md)
- [xarray on the cluster](xarray.md)
- [Dates and durations on the cluster](dates-on-the-cluster.md)
- [Python's steps record their reads where they happen](python-transactions.md)
- [Results that Python computes remember their origins](origins-of-results-in-python.md)
- [Python's own functions on the cluster](python-graphs.md)
- [The processes of Dask tasks](processes-of-tasks.md)
- [Refusing what a task can't match](refusing-what-a-task-cannot-match.md)

## Operating

- [Bounding what users keep outside arrays](unsaved-bytes.md)
- [Recording where a run's time goes](history.md)
- [Catalogs of many arrays](large-catalogs.md)
- [Who may touch an array](access-control.md)
- [The limits that remain between users](limits-between-users.md)
- [Limits on a shared machine](shared-machines.md)
- [Making a crowd cheap](cheap-crowds.md)
- [Classes, admission and idle programs](classes.md)
- [Running many local nodes](local-cluster.md)
- [The Slurm script, under a real Slurm](slurm.md)

## Checking

- [A hole in the promises' kit](hole-in-the-promises-kit.md)
- [An independent check of clients' records on 0.6.0](second-check-of-0.6.0.md)
- [A gate of 20 minutes](gate.md)
- [Making CI quick](quick-ci.md) (partly **superseded** by [gate](gate.md))
- [Checking the store in a simulator](simulator.md)
- [Testing faults on real processes](fault-tests.md)
- [Runs of the fault test before 0.4.0](fault-test-runs.md)
- [Checking the fault test's Python callers](checking-the-python-rivals.md)
- [Checking compiled bodies against a serial loop](drawn-bodies.md)
- [Drawn faults in a folder of backups](drawn-backup-faults.md)
- [Testing the library](library-testing.md)
- [Sanitizers and fuzzing](sanitizers-and-fuzzing.md)
- [The last check before 0.5.0](last-check.md)
- [An independent check of the cures](check-of-the-cures.md)
- [An independent check of the cures for slow machines](check-of-slow-machines.md)
- [An independent check of 0.6.0](check-of-0.6.0.md)
- [Checking the upgrade to 0.6.0, and its installations](check-of-the-upgrade.md)
