# Moves waited for a lost block, or for a full replica that was to stay

**Showed.** A block with no version left kept its group from moving and its nodes from being `up`, and a read of it blamed the
snapshot. A group with two replicas to replace waited for its third to copy blobs for which it had no room.

**Found by.** Reading.

**Cause.** Replicas counted the lost blob as missing for ever. A follower can't tell a lost blob from a collected one, and its
answer won. Only the last removal of a move let a new voter make up for the old.

**Fix.** `tarn recover --accept-loss` gives the blob up. The client goes by a confirmed leader's answer. The first removal, too,
needs the blobs only on the new replicas.

**Tests.** `store.Custody.ALostBlock...` and `...TwoReplicasAreReplacedBesideAFullThird`.

**Cost.** A block that was given up stays unreadable even if a disk that has it returns.
