# Five rules for jobs, with one owner each

## The problem

[The ledger](ledger.md) held under kills and rivals. But independent model testers found thirteen ways in which it skipped a step or saved one twice, around
restores, `accept`, the upgrade and exports. Each came from a command that decided for itself which jobs it concerned.

| rule | owner |
|---|---|
| A step is skipped only on proof that its arrays are those under their names | `Ledgers::is_replaced`, which steps, `settle` and `accept` all ask |
| Whatever can take an array back puts its jobs in doubt | `Ledgers::doubt` for saved steps, and `Rulings` for running ones |
| A command acts on just what it names | `JobChoice` for a restore, and `Ledgers::accept_arrays` |
| An array that named steps wrote elsewhere takes none until its owner says so | the set of unaccounted arrays, with `labels/steps_note.hpp` |
| Another user's array never stops a job | `Ledgers::is_replaced` |

## Old logs

A node replays the tail of its catalog's log after the upgrade. The groups have long applied those steps, so a stricter rule that refused one in the replay would
drop it from its ledger, and it would be saved again. A version in each edit is not enough, as losses and sweeps change ledgers too. So the first entry of a leader of
format 8 makes the ledgers *strict*, and every new rule and field waits for that. The price is about twenty tests of that flag.

## Whose change was it?

A program's `accept_job` must cover its new scratch array, and not a `total` that somebody else removed and that the program then made anew.

| option | why not |
|---|---|
| It merely leaves a suspicion standing | `tarn rm total`, or an older copy put in its place, is still accepted |
| It takes the arrays' names | It breaks every caller, and a swap needs three |
| The library remembers the IDs that it has made and removed | A long program's list has no bound. A copy or an undelete doesn't learn its IDs |
| The ID of the edit's session | It changes every hour |
| **Each edit carries a number of its program's.** The catalog notes who gave each name, and who took a listed one | Chosen. It costs 8 bytes for each edit and array |

A name that the job released, or that the program of its last step renamed, is free for any later run to fill. A plain removal by an earlier run is not, as that is also how
people try to start afresh.

## What a step has used

A step that wrote nothing now keeps what it read, and only its own skip depends on that. To list those arrays with the written ones was simpler, but one quiet night
would then stop a job whose input is delivered anew each night. What a *writing* step read is not kept, for the same reason: it has taken effect, once.

## Running steps

Format 7 kept a token for each settled name, and at the 8,193rd it ruled out all of its user's running steps. Forgetting and restoring jobs would have filled that table too. Now each user has a
list of the last 16,384 rulings, and a step is bound by those after the one that it noted as it began. A ruling may cover a name, a job or a prefix.
A program may also be between steps during a restore. So none can save a new step until an undone one has been saved again, and the one that saved the last step must begin with the first.

## What can't be told

[A later look](what-a-ledger-cannot-know.md) narrowed the first and the last two of these.

- **An array that is overwritten in place.** Its steps did take effect. An unnamed step or another job that adds to it makes the same calls as a reset, and the manual allows those.
- **A job that is run again for other arrays.** A skipped step doesn't say what it would write. C++ programs that open their arrays first are now refused if they have none of the job's open.
  One that shares an array with the first run, or opens its arrays within the step as Python does, is still skipped.
- **`tarn job accept` after a loss** is the owner's word. Nothing records which writes a loss took. The error now gives the number of saved steps and the last, to check the values against.
- **What 0.6.0 didn't record:** what its idle steps read (nor did 0.5.0 for Python's), which of its exports hold steps, and the renamed results that its own upgrade from 0.5.0 left out.
  To doubt every job that may be affected would stop all half-done ones.
- **Values that leave their attributes behind** lose an export's note, as through NumPy or when they are appended to an array that exists. 0.5.0's name for the note began with `_NC`, which xarray hides in Zarr.

## The counting job

`steps/counting_jobs_count_each_step_once` draws all of this but losses, and looks only at values. The aim was 500 seeds, and a busy machine allowed 98: 45 on new clusters, 18 that began on 0.5.0 and 35 on 0.6.0.
Of those, 37 and 10 ran after the last change to the rules. Seed 104 found the idle steps of earlier releases, so an upgraded job now gets new rain only if it began in C++ on 0.5.0.
With each of the five rules taken out in turn, it failed at seeds 12, 7, 9, 5 and 1. For the third rule that was only the limit on `accept_job`.
