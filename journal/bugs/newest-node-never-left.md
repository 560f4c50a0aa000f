# A program kept calling the newest node after it had left

- **Showed:** `net.Ways/CallsTest.TheNodeListCanChange` had been changed to remove a node from the middle of the list (d0b719a). With the last nodes
  removed, a call to one of them waited on.
- **Found by:** a tester (model) who checked the replaced test.
- **Cause:** a node of the program's `cluster.toml` that is newer than every member counted as one that the map does not list yet.
- **Fix:** it must be newer than any member has been.
- **Tests:** that test now removes both.
- **Cost:** none.
- **Tried:** nothing else.
