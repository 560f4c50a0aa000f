# A node that had left kept another from counting as cut off

- **Showed:** after `tarn add --replace`, a node was cut from its peers but not from callers. It stayed `up`, and programs' calls of `on` waited for all 14 s of the cut.
- **Found by:** a tester (model) of the core.
- **Cause:** a node was cut off only if every peer that it was watching was lost. A replaced node that still runs can be such a peer, and answer, but it is never a detour.
  So programs went on using a worker that could reach nothing.
- **Fix:** only members count.
- **Tests:** `net.Reachability.ANodeIsCutOffThoughItReachesOneThatIsNoMember`. With two seeds of the tester's script, calls waited in three of eight cuts before the fix, and in none after it.
- **Cost:** none known.
- **Tried:** a whole-cluster case with one replacement and a cut. It passed without the fix, as no node had left yet.
