# A copy of a cluster took the port of a node that was down, and its users' writes

- **Showed:** of a user's writes that returned, none was in the original, and all were in the copy (`store/copy_shares_one_port`).
- **Found by:** a tester (model) of the fix for [writes to two copies](writes-to-two-copies.md).
- **Cause:** `tarn up` named only the ports that were taken, so the copy kept that of the original's stopped node. A user's program keeps to the first
  copy that it meets.
- **Fix:** a local cluster notes its ports. If only some have changed since, and a copy answers at an old one, `tarn up` refuses until all have.
- **Tests:** the case.
- **Cost:** the file `.last-ports` in the folder. A copy that starts while the whole original is down can't be told from a restore, and gets its users.
- **Tried:** only reasoned about: a program could greet all its nodes first. It would still be misled while the original is down, and wait for any paused node.
