# The seal of a node with a full disk vouched for a rollback

- **Found by:** an independent test of the fixes of recovery. No release has the bug.
- **Showed:** `recovery/unerased_seal_vouches_for_a_rollback`. A saved write vanished with no array in doubt.
- **Cause:** a node that could not write its log helped its peers to resume, and kept its [seal](../seals.md). That later agreed with a rolled-back one.
- **Fix:** a seal counts only beside an empty file. Removing it takes no room, and the node answers no peer until it has.
- **Cost:** one sync of the folder at each stop and start. If a disk refuses even that, the other two nodes need `tarn recover`.
- **Tests:** none now, as [seals were dropped](../seals.md#why-seals-were-dropped).
