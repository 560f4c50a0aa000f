# A switch that lost jumbo frames stopped a cluster

- **Showed:** where machines had an MTU of 9,000 and their switch a smaller one, groups lost their leaders and writes failed after 30 s (`network/jumbo_frames_lost`).
- **Found by:** reading the fix for links that lose large packets.
- **Cause:** a full ping has 1,600 bytes, so it passed, and the link did not count as cut. And if all links have the fault there is no way round.
- **Fix:** whoever dials limits the connection's segments to 1,440 bytes (`TCP_MAXSEG`), which binds both ends. Loopback is left alone.
- **Tests:** the case.
- **Cost:** a network with working jumbo frames carries six times as many packets, and about 4% more bytes, by arithmetic. It was not timed.
- **Tried:** only reasoned about: a ping of over 9,000 bytes. It would load slow links, and helps only where some other link is sound.
