# An accepted loss gave back a right that had been taken away

**Showed.** One replica of the catalog missed `tarn share --stop`, and the other two lost their disks. After `tarn recover --accept-loss` the user could read the array again, and nothing said so.

**Found by** a tester (model).

**Cause.** Keys and quotas are in the map, which the new leader takes from the nodes. Shares are only in the catalog's log, which goes back.

**Fix.** The map has the version of the last lowering of a right. If the adopted map's is later than the surviving log's, the entry that begins the epoch ends every share, as nothing tells
which it was. The command says so.

**Tests.** `store.SharesGoingBack`, and `store/accept_loss_tells_what_the_catalog_lost` for the message.

**Cost.** Owners must then share their arrays again. That also happens if the lost entries held an earlier recovery. If no node that heard of the lowering has kept its disk, the right
still comes back, and the command says to repeat recent ones.

**Tried.** Nothing else. To end only that share, the map would have to list shares, which changes a stored format.
