# What an accepted loss serves

## The problem

After `tarn recover --accept-loss`, a group served whatever its last replica held. Four cases gave wrong answers with no error: an array of fives averaged 4.17, a block held a mixture
that never existed, a lost step ran after its successor, and coordinates read as zeros. Each earlier fix had tried to work out what was lost, but the last replica can't know what it missed.

## Options

These were reasoned about, and only the last was built.

| option | why not |
|---|---|
| print a warning, and put lost blocks back to their last whole version, as 0.3.0 did | only the operator sees the warning, and the owners' programs go on |
| refuse only the group's blocks | a reader of the other blocks still sees half of a step |
| let an overwrite end the doubt | the lost step `y = x + 1` is an overwrite, and reads only sound blocks |
| have the group mark the arrays that it knows | it may have lost every trace of an array, whose blocks then read as zeros |
| the catalog marks every array with a block or coordinates there, and the group serves only once it has logged that list | chosen |

[The manual](../docs/internals/catalog.md#arrays-in-doubt) has the exchange.

## What it costs

- A large array has blocks in every group, so one loss puts nearly all large arrays in doubt, also those last written years ago. `tarn accept --all` is one command.
- A group that has gone back can't serve until the catalog does.
- A leader makes one more call before it aborts a stalled transaction.
- Replicas no longer keep a block's last whole version, which deleted that bookkeeping from every write.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/catalog](../docs/internals/catalog.md) and [internals/replication](../docs/internals/replication.md) and [operate/failures](../docs/operate/failures.md).

### Arrays in doubt

Each such entry says which list it replaces, so a delayed reply never undoes a newer one. If the catalog itself has gone
back, its first entry marks every array. The list also names every removed array, since a group may have lost the
removal too. For one that was kept or undeleted it gives the new ID, to which the group then hands the blocks on.

A lost call may be retried, and give its stamp to other contents. So a cached block counts only if its group still knows
of the same losses as when it was read.

A commit that the lost group had decided may still be prepared in another group, which would now be told that it was
aborted. So before a leader aborts a stalled transaction, it asks the recording group for its epoch. If that is new, it
first has the catalog mark the arrays that its prepared transactions write.

Accepting an array is an edit of the catalog, which fails if a further loss has marked the array meanwhile.

### After a loss

A returning replica that has commands beyond the point of the loss is astray, and so is kept. So is any from before
the loss while its group has blocks whose contents were given up. Once one is found, the
disk's other replicas that have missed a loss are kept too. Each is *written off*: it casts no further doubt, and a later `--accept-loss` doesn't prefer it.

The command tells every node the voters of each group's best log. A replica accepts a loss only on reports that name those voters. Otherwise
emptied nodes that replay a split could resume a child on its first voters, though it has moved.

Until the new epoch has begun, the replicas' damage is the only sign of the loss. So they go on reporting and storing it,
even after they have caught up.

### Accepting a loss

| what was lost | what you find |
|---|---|
| a write | The block has its earlier contents, or zeros. Other groups keep their writes, so a step may be left half saved. A running step that had read the write fails. |
| a block's contents, on every replica | `tarn recover` names the array, and fails. The block can't be read until all of it is overwritten. |
| an array's creation or removal | The array is removed. |
| an array's replacement | Neither array may have the name. The old one is then in `tarn ls --deleted`. |
| an undelete | The array keeps its blocks. If the catalog lost it, run `tarn undelete` again. |
| an array's extension | The array has its earlier length and coordinates. |
| part of an array's coordinates of over 32 KiB | `tarn accept` drops all its coordinates, and says so. |
| a named step's writes | After `tarn job accept`, the step is skipped all the same. |
| the catalog's record of a named step | After `tarn job accept` or `--resume-steps`, it runs again. |
