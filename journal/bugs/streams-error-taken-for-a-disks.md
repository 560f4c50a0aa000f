# A stream's own error passed for a disk's

- **Found by:** an independent test of [an earlier fix](disk-fails-a-bodys-file.md).
- **Showed:** a right loop failed with "a node's disk failed its body's file", and so did one that should have shown its own exception.
- **Cause:** a stream's error flag doesn't say why it is set.
- **Fix:** other nodes are still tried first. If they have the same doubtful error, the loop runs in the program.
- **Tests:** `engine/streams_own_error_fails_its_loop`.
- **Cost:** such a loop is serial. In a deferred step it still fails.
