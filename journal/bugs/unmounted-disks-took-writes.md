# Nodes with unmounted disks took writes

**Showed** as `store/unmounted_disks_take_writes`: all nodes started on empty folders, and a job saved an array. It was gone once the disks were mounted.

**Cause.** Nodes that were all blank founded a cluster by themselves, as nothing told that from a first start.

**Fix.** Founding uses up [a one-time order](../copies.md).

**Tests.** That case, `operate/read_only_settings`, `store.Founding.EmptyFoldersNeverFoundTheClusterAgain`, and the simulator's drill of copies.
