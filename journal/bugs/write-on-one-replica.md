# A write was acknowledged with blocks on one replica

Case: `store/saved_on_one_replica_after_a_move`.

**How it showed.** Blocks that were uploaded during a move went to one staying and one leaving node. The move ended, the save
committed, and one disk's loss lost it.

**Cause.** Nothing looked at a blob between its upload and its commit. A new replica searched for uploads only once, two of four voters
sufficed, and replicas that had not caught up, such as emptied former members, could acknowledge. Replacing disks during a long save had the same effect.

**Fix.** The leader names a blob in the log only at a moment when most of its present voters have just said that they hold it. It copies
those that are short, and aborts the transaction if it can't. Uploads need a majority by the log's own rule, from replicas that have
caught up, and the search is repeated at each step of a move.

Mending the search alone lost, since it can't see a disk that is replaced between upload and commit. Having the caller carry the holders' names to the
leader lost for the same reason.

**Tests.** `store.Custody` (`ACommit...`, `AnUploadThatANewReplicaMissed...`) and `blobs.Upload`, `blobs.Repair`. They replace the case, which
rests on timing. The simulator checks every blob in the log against the voters.

**Cost.** One more round trip, with no disk access, for each entry that names blobs. While a group has four voters an upload needs three. One new
message between nodes.
