# A user's program wrote to a copy of a cluster and to its original

- **Showed:** of 64 writes that returned, 11 were in the original (`store/users_program_writes_to_two_copies`).
- **Found by:** a tester (model) of the operator's tools.
- **Cause:** the user's `cluster.toml` was from before a node was added, so the program took that node's port from the catalog, where it is the
  original's. Only a file inside the folder tells one copy from another.
- **Fix:** a node says in the handshake which copy it serves, and a client refuses any but the first that it met.
- **Tests:** the case.
- **Cost:** one more message in the handshake, and no more round trips. A user's program that runs while the folder is restored fails.
- **Tried:** nothing else.
