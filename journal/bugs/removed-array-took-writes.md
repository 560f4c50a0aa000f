# An array took writes after its name was gone

**Showed** as `recovery/removed_array_takes_writes`. A remover was killed. Another program saw the name gone and took it anew, and a write through its
old handle was then acknowledged.

**Found by** an independent test of splits and removals.

**Cause.** The catalog freed the name at once, and left it to the remover, or to its own next round, to tell the groups.

**Fix.** The catalog keeps the name of each array that is being dropped. An open, a listing or an edit whose answer could show that name to be gone or
replaced first has every group drop the array.

**Tests.** That case.

**Cost.** A field in format 6. While a data group has no majority, a removal cannot end, and calls on that name and listings that cover it now wait
and fail. Other names are not held up.

**Options that lost.** Showing the name until the drop has ended would contradict a handle that has already failed. Starting the drop sooner only
narrows the gap.

**What stayed.** A handle could fail on one block and then work on another. That was [fixed later](read-succeeded-after-a-removal-was-seen.md).
