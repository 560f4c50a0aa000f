# An accepted loss gave back a right that had been taken away

**Showed.** One replica of the catalog missed `tarn share --stop`, and the other two lost their disks. After `tarn recover --accept-loss` the user could read the array again, and nothing said so.

**Found by** a tester (model).

**Cause.** Keys and quotas are in the map, which the new leader takes from the nodes. Shares are only in the catalog's log, which goes back.

**Fix.** The entry that begins the catalog's new epoch ends every share and every user's key. The command says so.

**Tests.** `store.SharesGoingBack`, and `store/accept_loss_tells_what_the_catalog_lost` for the message.

**Cost.** The operator must issue new keys, and owners must share their arrays again.

**Tried.** Release 0.3.0 ended the shares only if some node's map told of a lowering that the log lacked. The right still came back if no such node had kept its disk.
