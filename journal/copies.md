# Copies are not the cluster

## The problem

A restore told nobody: the operator put old folders back and started the nodes. So nodes had to guess whether a stranger was a new member or
a remnant of a history that had been left behind, and whether three empty folders were a new cluster or unmounted disks. Three guards grew
around those guesses (`newcomers`, `namesake` and `added_nodes`), and four cases still failed:

| case in `tests/bugs/store` | what happened |
|---|---|
| `added_nodes_pass_for_the_cluster` | the old history came back over later writes |
| `later_backup_with_silent_voters` | a node never caught up |
| `restore_revives_a_key` | a revoked key read again |
| `unmounted_disks_take_writes` | a second, empty cluster acknowledged writes |

We had [proved](bugs/restored-nodes-started-late.md) that the first could not be fixed. The proof is sound, and its premise was our mistake:
it takes for granted that a restore leaves no sign.

## The decision

[A cluster is founded on a one-time order, a store knows a copy of itself, and a restore makes a new cluster](../docs/internals/replication.md#founding).
The three guards are deleted, and with them the wait of `repair_after_s` that they could add to a power cut.

| option that lost | why |
|---|---|
| a fourth guard | the proof covers every such guard |
| only a `tarn backup` command, with its own format | people would still copy folders, and those would still pass for the cluster |
| a flag such as `tarn node --new` | it would stay in the unit's options for good |
| a note beside the node key that the cluster has been founded | under the shipped unit `/etc` is read-only, and all that a node can write is on the disk that may be unmounted |
| only the operator's command delivers the order | scripts that start nodes beside `tarn init`'s files, and then a program, would stop working |
| deleting the order when it is used | a crash between that and the founding would leave a new cluster that can never start. So it is first renamed for one founding |
| the folder's path or device as its origin | a rename changes one, and a reboot may change the other |
| the inode alone | a file system gives a deleted file's inode to the next, which is just what a restore makes |
| the folder's own inode | it stays when only the files in it are replaced |
| treating a copy as empty | a restored node would fetch all its blocks again, and nothing would be left to adopt |
| adopting with the old keys | revoked keys and forgotten nodes would get in |

## What it costs

- Users need new keys after a restore, also when a local cluster's folder moves to another file system.
- A backup from before a restore no longer serves to restore one node.
- Under systemd a new cluster waits for the operator's first `tarn status`.
- Each update in the log carries its origin.

## A mistake of the simulator's

Seeds 3660 and 5229 founded a cluster on empty folders. An earlier drill had handed out a second order, which went unused. A real node deletes
the order whenever it joins, and the simulated ones did not. Now they do.

## What stays unseen

A rollback beneath the file system keeps inodes. For a minority of a group's disks that is harmless, as every start is treated as one. If all
go back and the operator doesn't adopt them, eras still fail the steps and handles of the lost history. Nodes that were added after the snapshot
[don't make a second history of a group](bugs/unseen-rollback-beside-added-nodes.md) that has one of the others as a voter.
