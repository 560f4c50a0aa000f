# A Python program could abort as it exited beside a dead node

**Showed** once, in the set-up of `store/accept_loss_leaves_blocks_unreadable`: "internal error ... expected HMAC(...)".

**Found by** a run of CI.

**Cause.** In Python, OpenSSL cleans up at exit. The event loop was halted before that, but not the threads to which it hands work. A program
that misses a node reads `cluster.toml` again on one of them, and computes a digest there.

**Fix.** Exit also waits for such work, and lets no more begin. Each wait is for up to 10 s, and for 1 s in a signal's handler.

**Tests.** `python/exit_beside_a_dead_node`.

**Cost.** An exit waits for a read that is under way.
