# A handle kept a length that a restore had undone

**Showed** as `store/old_handle_writes_in_a_part_block`, in these forms.

| the handle | result |
|---|---|
| is longer, and the array now ends inside a block | a write in the rest of that block was acknowledged, and nobody could read it |
| is shorter, and ends inside a block | writing all of it blanked the block's other rows, which it took for padding |
| is longer | reads gave zeros for rows that don't exist |
| is unpickled, and the array is now shorter | it came back shorter, so a slice wrote fewer rows |
| is an extension's own, and its claim was forgotten | the commit was acknowledged, though the array did not grow |

**Found by** a tester (model) of the fix for [lost extensions](lost-extension-took-writes.md), and the rest by reading.

**Cause.** Leaders checked only writes, and only by block. They took another program's claim for a length, though it might never commit.

**Fix.** Snapshots, element operations and commits carry their handles' lengths. One passes if the array can have had it in this history: it is the present length, or less and a
whole number of blocks. A snapshot leaves a refused array out, as it does one that is no longer shared, so the program's other arrays go on working. A claimed length counts
once its step has committed. An extension whose claim is gone is aborted in the log. Unpickling raises if the array has become shorter.

**Tests.** That case, which now has the first four forms, and `store.RestoredLengths`. `store.Restores.NothingIsWrittenBeyond...` moved there, and `...KnownLengthsOutlast...`
now gives a length, as a request without one is not checked. The format tests of `blocks.Calls` trim the new fields. The simulator's callers give lengths.

**Cost.** Reads now share what writes paid: a node's first use of an array from before the catalog's last era, or of a new length of one, asks the catalog. Such a handle is refused
even for rows that still exist. Group entries 4 gain 8 bytes for an element, and 16 for each array in a prepare.

**Tried.** A check at each read of a block lost: a worker asks for none in a group that has never been written. A handle whose length the array has regained is let through,
since all that it writes can be read, as after any other program's write.
