# Other nodes answered for a copied, restored or moved folder

**Showed as** `store/copied_cluster_folder`, `operate/copied_folder_uses_original`, `manual/restored_folder_loses_writes`,
`manual/moved_folder_fails_loops`, `manual/taken_port_locks_out` and `operate/down_misses_nodes`. A copy's programs changed the original,
and runs after a restore saved into deleted files.

**Cause.** Nothing tied a connection to a folder, or a running node to its files. A copy has the same ID, keys and ports.

**Fix.**

- The handshake compares the identity of a local cluster's folder, between nodes too.
- After each sync the disk checks that its path still leads to its open files, and a node whose check fails exits.
- Nodes use paths relative to the cluster's folder, and workers are started again after it is renamed.
- `tarn up` names a taken port and the cure. For a program's own cluster it picks new ports, which the file then overrides the catalog with.
- `tarn down` also goes by locks on the folder's mark and on the store.

| lost | because |
|---|---|
| comparing process IDs in `tarn up` | `tarn rm --dir copy` needs no `tarn up`, and a copy's node would still join the original |
| a random token in the folder | it is copied too |
| stopping nodes whose folder is renamed | running programs survived a rename before |
| new ports for every cluster | users hold copies of the file |

**Tests.** The cases, `tests/cli/folders_test.cpp` and `tests/storage/tenancy_test.cpp`. `PosixDiskTest.HoldsABlobStore` wanted every
file but the reserve empty at its end; it now wants exactly 8 bytes in `disk.lock`.

**Cost.** Two `stat`s, a read and an unsynced write of 8 bytes for each sync, and a check twice a second. The handshake has one more field. A program's first run on a
taken port waits 2 s.
