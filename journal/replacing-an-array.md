# Replacing an array

`tarn.save(tas - 273.15, "tas")` advised removing `tas` first. That destroyed the computation's input, and so both the old values and the new
(`python/advice_to_remove_loses_the_array`). These options were weighed on paper, and only the last was built.

| option | why not, or why |
|---|---|
| other advice: save, remove, rename | A failure between the last two leaves no array under the name. A `Dataset`'s variables would change one by one, and shares would end |
| overwrite the elements in one step | It keeps handles, and notices other writers. But it can't change the type or shape, and coordinates and attributes are in the catalog, outside that step |
| swap the arrays in the catalog | `Publish` already names several hidden arrays in one entry. It now removes the old ones in that entry too. Chosen |

`Publish` lists the ID and length of each array that it replaces, as they were before the computation began. So it never removes an array that its program did not
see, or a day that was appended meanwhile. That field makes catalog format 5. The call returns once every group has dropped the old arrays, as a removal does, so no later write to one is confirmed.

Two things turned up on the way. Shares belong to an array and not to its name, so a correction would have locked out every reader, and the new array now inherits them.
And `open_dataset` opened a prefix's arrays one by one, so it could have got some old and some new. It now looks again afterwards.

The catalog doesn't see writes to elements. So a save that reads the old array [looks for them itself](bugs/replace-lost-others-writes.md).

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/commit-protocol](../docs/internals/commit-protocol.md).

### Replacing an array

So the caller first prepares a transaction that writes nothing, but depends on all those blocks. It has the edit's
call ID, so the catalog records its outcome. The groups hold the blocks until then. A write that has waited finds either
that the edit has happened, or that it never will. Each part of a transaction names all its arrays, so one that had already
prepared on the old array elsewhere is refused too.
