# Blocks and maps outlived a catalog that went back

**Showed.** After `tarn recover --accept-loss`, a forgotten extension's values showed in the next one
(`store/accepted_loss_leaves_blocks`), and forgotten arrays kept their space. Nodes that ran on while the catalog was restored
from backups ignored its maps, and so its revocations.

**Found by.** A tester (model) of the fix for IDs, and reading.

**Cause.** Nothing compared the catalog with the groups, or its map's version with the nodes'.

**Fix.** In a new epoch the leader takes stock of the groups, drops unknown arrays and reserves blocks beyond a length, which the
next extension zeroes. An extension waits for that, and fails if it began without knowing of the reservation. A leader that finds
a node ahead of it raises the map's version.

**Tests.** That case, `store.GoingBack.AForgottenArraysBlocksAreFreed`, and `store.StoreTest.NodesThatRanOn...`. In
`NoIdOfAnArrayUserOrKeyIsUsedAgain` the forgotten array is now refused as removed, where it was denied.

**Cost.** After a loss no array grows until every group has served. Catalog format 4 gains two entries and two fields.

**Tried.** Adopting the nodes' newer map after a restore lost, as it could undo a revocation made since.
