# One full disk could be blamed on a second node, which failed the loop

- **Showed:** as "its unsaved writes fit neither a node's memory nor its disk", with one full disk of four, once in about 30 runs under load.
- **Found by:** `Faults.OfEveryKindInLittleMemoryBreakNoPromise`, and then by reading.
- **Cause:** a launch that is over refuses its peers' calls with its status alone, and a refused worker blamed the node that it had called. So one that heard of
  the full disk at second hand blamed a sound node. If it answered the caller first, the next try blamed the full one, and two disks of four are too many.
- **Fix:** the first worker to know whose disk it was names that node in the status, and the others keep the name.
- **Test:** `Launch.AFullDiskIsBlamedOnItsOwnNodeHoweverManyPassTheNewsOn`.
- **Not proven:** that this is what failed that run, whose logs don't say who was blamed. In about 900 tries against one full disk before the fix, with no other
  fault, the caller never heard a wrong name first.
- **Another way:** if every other node is suspect when homes are chosen, the groups stay with their leaders. The full node is then blamed twice, which
  failed the loop too. The loop now waits for the others (`Decisions.AFullDiskThatIsUsedForWantOfOtherNodesEndsNoLoop`). Guests and stand-ins can't bring it back, as both are chosen among nodes that already take part.
