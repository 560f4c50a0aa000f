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
