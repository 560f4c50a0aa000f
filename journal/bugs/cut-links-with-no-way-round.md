# Some cut links had no way round

- **Showed:** calls waited for as long as the cut lasted, or failed after 30 s (`promises/link_from_caller_cut`,
  `network/grid_has_no_way_round_a_cut`, `network/large_packets_lost_between_two`).
- **Found by:** the review of 0.2.0.
- **Cause:** a link was watched only by a node, only if it was in the grid, and only with empty pings.
- **Fix:** clients share the nodes' watch and detours. A node that has a detour also watches peers outside the grid. The watch's pings, and one every 2 s of an
  unanswered call, are larger than an Ethernet packet in both directions.
- **Tests:** the three cases.
- **Cost:** 3 KB for each such ping.
- **Tried:** watching every peer at all times. On a busy machine, `scale.TwoHundredNodes` then found too many connections. A small segment size on every socket would also pass a narrow tunnel, but slows networks with large frames. A link
  that carries 1,700 bytes and loses larger packets is still found only once such a packet blocks the control lane.
