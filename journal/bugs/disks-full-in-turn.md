# One full disk failed a loop when the others had been full earlier

- **Showed:** as "its unsaved writes fit neither a node's memory nor its disk", with one full disk of three. The other two had each been full within the last minute. Nothing was written.
- **Found by:** the promises' kit, with seed 233602.
- **Cause:** a program passes over a node with a full disk for 60 s. With all three passed over, groups stayed with their leaders, so the full one was used again and again.
  The loop failed after 30 tries, or as soon as any other node became free during a try, since that made the second blame seem final.
- **Fix:** a second blame of the same disk always leads to another try, up to 30. If no node is left, the program stops passing over all but the disks that have failed this loop.
- **Tests:** `loops/disks_fail_in_turn`, and `Decisions.DisksThatWereFullEarlier...`. `Decisions.AFullDiskThatIsUsedForWantOfOtherNodes...` expected the failure when a node
  became free during a try, and now expects another try. `Decisions.AFullDiskThatCannotBeAvoidedEndsALoop` checks the limit.
- **Not proven:** that the [one such failure](full-disk-blamed-on-a-peer.md) of the fault test had this cause too.
- **Still open:** the same seed was run again on 76d83dd3, on cores that were 3% idle. No loop failed, and no answer was wrong. But eight large steps outlasted spells of 13 s
  with a full disk, and took 24 to 82 s, which broke D2 and D69. Smaller calls went on. The likely cause is replays under one fault after another, but a stall that this fix
  brought has not been ruled out. It has no test.
