# A user's worker read other processes' command lines

- **Found by:** the manual, which listed it as a limit.
- **Showed:** a worker opened `/proc/PID/cmdline` of any process on its machine.
- **Cause:** Landlock allowed all of `/proc`, as a worker and its interpreters need their own parts, and those start later.
- **Fix:** the node opens `/proc` for a user's worker. It gives the system's files, the process's own, and its descendants' sizes and states.
- **Test:** `ConfinementTest.ShowsOthersCommandLinesOnlyToTheOneUser`.
- **Cost:** each open that the node declines takes it one more look-up. That was not measured.
- **Later:** where the node couldn't open files for a worker, all of `/proc` stayed readable. Such a node now refuses users' workers (`node.UnderAnotherListenerTest`).
