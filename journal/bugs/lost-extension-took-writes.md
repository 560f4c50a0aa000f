# A handle wrote beyond an array that had become shorter

**Showed** as `store/lost_extension_takes_writes`. After an accepted loss or a restore, the write was acknowledged, and nobody could read it.

**Found by** a tester (model) of the fix for forgotten blocks.

**Cause.** Groups don't know an array's length.

**Fix.** A group's leader checks the last block of each write against what the catalog says, and remembers that until the catalog begins a new era.
An extension's commit names its array, and is not checked there: its claim may just have been ended, and it must then get a conflict.

**Tests.** That case, and `store.RestoredLengths.NothingIsWrittenBeyond...`. `blocks.Calls.EntriesOfFormatsTwoAndThree...` also trims the new field.

**Cost.** A node's first write to an array that was created before the last restart, or to a new part of one, asks the catalog, and waits while that has no
majority. Users' first requests did so already. Group entries 4 gain a field.

**Tried.** Forgetting the lengths at every election stopped all writes once a second node of the catalog failed, as a tester (model) of this fix
found (`store.Restores.KnownLengthsOutlast...`). Checking only after an accepted loss lost, since a restore leaves the catalog no sign. The check was by block, and
[is now by the handle's length](handles-of-a-lost-history.md).
