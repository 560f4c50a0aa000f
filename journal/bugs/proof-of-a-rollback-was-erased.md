# The one disk that proved a rollback was emptied

**Showed** as `recovery/two_disks_rolled_back_lose_writes` and `recovery/copies_of_two_ages_hide_a_loss`. Reads gave old values, and no array was in
doubt.

**Found by** independent tests of the manual's caveats.

**Cause.** A replica that most voters contradicted took itself for the wrong one, and began again empty. Other proofs of a rollback, which are copies
of two ages and a node with a later map than the catalog, marked too few arrays or none.

**Fix.** Such a replica now stays as it is, unless its group has accepted a loss since. Each of the three proofs is logged once in the catalog, and
puts every array in doubt and ends all keys and shares, because the same disks may have taken other groups back unseen. Reading found two more gaps. A
replica that was only paused never compared logs, and now does once most of its voters have restarted. And the last commit was not on disk until the
next write, so an idle replica now logs it.

**Tests.** Those cases, and `store.Rollbacks`. Tests that expected the replica to be emptied now require it to be kept, and then empty its disk as an
operator would.

**Cost.** One more sync on each replica after a burst of writes. The operator must empty the node, and its groups have two replicas until then.

**Options that lost.** Stopping the whole node would take replicas from groups that are sound. A new epoch in the one group would leave the others'
arrays unmarked.

**What stays.** Reads between a mistaken `tarn recover` and the return of the true disk are stale. A group whose disks all went back in place shows no
sign.
