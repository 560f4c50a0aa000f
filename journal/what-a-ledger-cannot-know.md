# What a ledger can't know

[The rules for jobs](five-rules-for-jobs.md) left five ways to a wrong answer. For each, this gives the part that is now refused, and two histories that look the same to Tarn and need opposite answers.

## An array that is overwritten in place

The usual mistake is to set first values outside a named step. The program that does so knows, so [it now tells the catalog](bugs/job-skipped-steps-that-its-program-had-reset.md). These were weighed by reading:

| rule | why not |
|---|---|
| Refuse after any overwrite of a listed array | It stops every job that clears its scratch array at the start |
| Refuse only if all the job's arrays are overwritten | It misses a model with two arrays, of which the program sets one |
| Refuse once a later step uses the overwritten array | A run whose steps are all skipped prints the first values. Every way to read would need the check |
| **Refuse if all are overwritten, or if some step has gone on from what an earlier one left there** | Chosen. A step doesn't go on from an array that it writes before it reads it, or that was overwritten whole since the last |

**Another program's reset stays unseen.** One job has `step(named("init"), ...)`, and then advances the array outside named steps, by way of a second array or a file. Each later run must skip `init`.
Its overwrite is the very call of a reset. Only the order within one process tells them apart, as there the overwrite comes before the skip. So it is with a write to part of an array, which may be a boundary's values.
(`steps/job_is_skipped_for_other_values`)

Beside another array that is kept, these are missed too: one that only one step has written, or only 0.6.0's steps, and one that steps add to before they read it. So is an array that the program read first,
and a reset by a plain `for` in a step, as a step reports only the blocks that one write has covered. (`steps/job_is_skipped_after_a_reset_by_rows`)

So is a reset in a `step_async` that is still being saved. A skipped step was made to wait for that, and `OverlappedSteps.AreCoveredByTheWaitOfOneThatIsSkipped` hung, as a skip must return at once.

At first a step had to overwrite every block for its array to count as scratch. A tester's Jacobi sweep, which leaves the edge, was then refused. (`steps/job_that_zeroes_its_scratch_array_cannot_resume`)

## A job that is run again for other arrays

A skipped step's function is not called, and programs rely on that: its inputs may be gone, and it may send mail. Take a function that reads its array's name from a file. With one content the skip is right, and
with another it is wrong, and Tarn is asked the same question in both. A C++ program that opens its arrays first does show them, and is refused.

To look for arrays' names among a Python function's variables would catch the plainest form. It was not built. It misses names that are put together, and would stop a job whose source was merely edited.

## Idle steps of 0.6.0

[Those that lie in no array's span are now doubted](bugs/old-idle-step-was-skipped.md). If steps 1 and 3 wrote an array, the ledger has the same bytes whether or not step 2 did. To doubt those too would stop
every old job of three steps as soon as its user replaced any array. Nor is there a record of what was replaced before the upgrade.

## Values with no note

[An append now keeps the note](bugs/appended-export-took-steps-twice.md). A NumPy array of ones is the same whether a step has added 1 to zeros, or it is a first value to which the step must add.
An export of 0.6.0 is likewise the same file whether or not named steps wrote its array. (`steps/values_without_a_note_take_steps_twice`)

## `tarn job accept` after a loss

The command is the owner's word that the arrays hold just the listed steps, and the error says how many those are. When the catalog goes back, one cluster has saved step 2 and lost its record, and another has
had the same values written outside any step. The groups keep no names of steps, so nothing that is left differs. If they did, the owner might still have mended the values by hand, which is what the command is for,
and which looks like any other write. The same holds for a step whose writes were lost. Until the command is given, the job is refused. (`steps/job_that_is_accepted_after_a_loss_repeats_a_step`)
