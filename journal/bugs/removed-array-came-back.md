# A removed array came back in a group that had lost its removal

**Showed.** At 2153e018, `simulate 701290` ended with "node 0 holds 1 blobs for 0 blocks". An array was dropped while one replica
was down, the two other disks were emptied, and the loss was accepted. A directed test then showed worse: a program that still held
a handle of the removed array read old values or zeros in that group, and its writes were acknowledged.

**Found by.** The simulator's seeds 700000 to 701999, of which the others passed, and reading.

**Cause.** A loss put in doubt only the arrays that the catalog still knew, and only a group's own record refuses a removed array.

The blob itself was the drill's mistake. `tarn recover --accept-loss` ends by having the catalog take stock, which frees such blocks,
and the drill left that step out.

**Fix.** The list of doubts that a group logs before it serves also holds every ID that was handed out and is gone. The drill takes
stock as the command does, unless the catalog has gone back, which must do so unasked. The audit is unchanged.

**Tests.** `store.LostRemovals.LeaveNoHandleUsable` fails without the fix. `AreMadeAgainWhenStockIsTaken` covers the blocks.

**Cost.** After a loss, the list has up to 16 bytes more for each array and each leader that the catalog has had. A group that lost
both a removal and all its blocks of that array tells old handles that the array is in doubt, and not that it was removed.

**Tried.** Taking stock alone made the seed pass. It comes only after the groups serve, and misses an array of which no block is left.
