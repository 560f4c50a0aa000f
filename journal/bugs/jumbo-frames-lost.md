# A switch that lost jumbo frames stopped a cluster

- **Showed:** where machines had an MTU of 9,000 and their switch a smaller one, groups lost their leaders and writes failed after 30 s (`network/jumbo_frames_lost`).
- **Found by:** reading the fix for links that lose large packets.
- **Cause:** a full ping has 1,600 bytes, so it passed, and the link did not count as cut. And if all links have the fault there is no way round.
- **Fix:** whoever dials limits the connection's segments to 1,440 bytes (`TCP_MAXSEG`), which binds both ends. At first every connection off loopback was limited.
  Now a bulk connection is limited [only if it loses large packets](../large-packets.md).
- **Tests:** the case.
- **Cost:** the first fix was not timed, and turned out to make the nightly run 1.7 times slower between machines.
- **Tried:** only reasoned about: a ping of over 9,000 bytes. It would load slow links, and helps only where some other link is sound.
