# The fault tests' proxy did not know the handshake's new message

- **Showed:** no connection got through the proxy, so no fault test could start its cluster.
- **Found by:** the fault tests.
- **Cause:** the [fix for two copies of a cluster](writes-to-two-copies.md) made a node send a welcome after its answer. The proxy expected frames by
  then, and read the welcome as the header of a vast one.
- **Fix:** it passes on two messages of the handshake from the node, and one from the dialler (77fda16).
- **Tests:** every test in `tests/faults` that starts a cluster.
- **Cost:** none. The proxy still has to follow each change of the handshake.
- **Tried:** nothing else is recorded.
