# A node that was out of descriptors held up loops for 30 s

- **Found by:** an independent test of calls.
- **Showed:** `hangs/node_out_of_descriptors_holds_up_loops`.
- **Cause:** the kernel let in connections that the node could not accept, and those waited out the handshake's time.
- **Fix:** the node resets them.
- **Tests:** the case.
- **Cost:** a client that comes at such a moment must connect again.
