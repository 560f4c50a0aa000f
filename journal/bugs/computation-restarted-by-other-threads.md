# A computation never ended beside another thread and a writer

- **Showed:** `python/computation_beside_another_thread`. No release had this.
- **Found by:** a tester (model) of the clients.
- **Cause:** any array that the program opens, even another thread's hidden one, moved a step to a new snapshot. It then conflicted with the writer, and since [readers take no locks](readers-needed-to-write.md) it only started again.
- **Fix:** such a step has all its arrays before it begins, so it keeps its snapshot.
- **Tests:** the case.
- **Cost:** none.
- **Tried:** nothing else.
