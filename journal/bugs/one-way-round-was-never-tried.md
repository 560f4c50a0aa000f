# The one node that reached both sides of a cut was never tried

- **Showed:** on 10 and 12 nodes, loops waited for the whole of a cut that left one node in touch with all, and a `put` failed after 31 s.
- **Found by:** a tester (model) of the promises.
- **Cause:** each search for a detour tried the two best nodes, and any that had been used in the last 5 s beat any that had not.
- **Fix:** a node tries those first that it has tried least for that peer, six at a time in the ten searches after the first, and favours another peer's detour.
- **Test:** `net.Reachability.FindsTheOneWayRound...`, in simulated time.
- **Cost:** about 40 more pings from each node that misses a peer, and connections to neighbours that it had not needed. A client still keeps to the nodes that it knows,
  as 200 programs would otherwise connect to every node whenever one died.
- **Tried:** the same in a grid. `network/grid_has_no_way_round_a_cut` then failed twice, on a machine at a load of 150 to 300. Whether the extra pings or the load did that is not known, so a grid
  searches as before for the first 10 s of a silence. After that each search also tries one more neighbour, until all have been tried (`net.Reachability.FindsTheOneWayRoundInAGrid`).
- **Left:** among 100 nodes that can take 30 s, and a way round that is neither a neighbour nor a peer is not found
  (`net.Reachability.IsExpectedToMissAWayRoundBeyondItsNeighboursInAGrid`).
