# The test of a tree's timeout failed on starved cores

- **Showed:** `net.Tree.ATimeoutFailsOnlyTheLeavesThatAreLate` failed in 8 of 120 runs, with 40 at once on five cores.
- **Found by:** a run of the tests on a crowded machine.
- **Cause:** the test. A relay that waits for a paused leaf answers a tenth of the timeout early, here 0.3 s. One thread ran all 81 nodes, and could be later than that,
  so the relay's own answer was late too. A call that is late may time out.
- **Fix:** the same tree, paused nodes, limits and checks now run in simulated time, with 20 ms of latency.
- **Tests:** that one. It fails if a relay keeps no margin. Other tests cover the tree and timeouts over sockets.
- **Cost:** none.
- **Tried:** only reasoned about: a wider margin, which would make the failure rarer and no less possible.
