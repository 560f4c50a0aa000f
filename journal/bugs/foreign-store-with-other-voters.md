# Another cluster's store was marked as this one's, if none of its voters was a member

**Found by** a tester (model) of the fix for unmarked stores, by reading.

**Cause.** It compared its logs only with their voters, and with nobody to ask it passed.

**Fix.** It then asks all members.

**Tests.** `store.Release.AStoreWhoseOtherVoters...`. `store/unmarked_store_of_another_cluster` now also uses a release's store, which has no label to give it away.

**Cost.** None.
