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

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/replication](../docs/internals/replication.md) and [operate/failures](../docs/operate/failures.md).

### Copies

A store notes its *origin*, which is a checksum of the inode and birth time of its file `disk.lock`. Each replica logs
the origin at which it last caught up, and so can tell when its folder is a copy. A store from before origins is a copy if each of
its logs was last written before its file was born.

Adopting copies makes a new founding. Its identity goes into a new node key and into each
store's mark. The origin is updated last, so no copy ever serves under the old keys. The key also says whether shares end. The catalog's first
leader then ends them, and records the founding, so that no later one does so again.

### Two histories

- Reports carry checksums of the last entries. A replica whose log most of its voters contradict is *astray*. It takes
  no part in its group, and logs that, so that it is never emptied or dropped. A replica whose group has moved away
  compares its log with the new members' before it is dropped. One that never restarted asks for reports once most of its
  voters have. So that the proof outlasts a restart, a replica logs how far its entries are committed within
  4 ms. An entry that it doesn't know to be committed proves nothing, as a power cut leaves such entries too.
- A node that has a replica astray, or a later map than the catalog, proves a rollback. So do adopted copies of different
  ages. Any group may have gone back unseen, so the catalog puts every array in doubt, and ends all shares
  and users' keys.
- A group that has moved since the backup has two majorities, of its old and of its new members. A replica that is in
  both helps only the side that asks first. It follows a leader that its log doesn't name only once their logs agree. If they
  don't, it makes that leader recover, which the other side can't do without it.
- Nodes that were added since the backup are *forgotten*. A data group's replica hears a node that it doesn't know only if the map
  has both that node and the group, so the catalog decides which history goes on. A node that is turned away asks the catalog for
  its map, which keeps a random token for each node that was ever added. If its own token is missing, it reports the rollback,
  serves no program, and leads no group that a member can lead. It still votes in groups that know it, so those can move off it.
  A member whose split the catalog has forgotten has the children recover, so that they resume only if all their voters have them.

### On one machine

`tarn up` adopts the folders by itself if all of them are copies. If at least half are, but not all, it starts nothing
until you put the originals back or run `tarn restore --adopt --dir ~/cluster`. To run a copy beside its original, first
change all the ports in its `cluster.toml`.

### Afterwards

A node whose folder was not adopted doesn't start with the new key, so give it an empty folder. `tarn up` does that by
itself, and leaves the old data in `node-K/old-store-N` for you to delete.

### After a rollback

The second choice applies to each group that has then lost most of its disks. Any other keeps what was written since, and
`tarn status` goes on naming the node until you empty it. Choose soon: any later `--accept-loss` also prefers what that node has.
If groups have split since the rollback and their children still serve, the command changes nothing, and names the nodes to empty together.
