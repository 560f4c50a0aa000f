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

## Long steps beside one full disk

The kit's leg `fulls` has three nodes of 96 MiB and 13 programs. With seed 770111, steps waited 17 to 30 s, and in two more runs 13 to 38 s, on cores that were 1 to 8% idle. Every answer was right.

- **Seen:** a trace of the retries showed few in those steps, and none took over 4 s. Both programs that had them printed that they were waiting for memory.
  Every worker is taken to want 32 MiB more than twice what it has, so on such nodes only two heavy programs run at once.
- **Tried:** to take no turns at memory on nodes under 128 MiB. Seed 880202 then broke no promise, but with 880201 a step took 80 s, on a far busier machine. So it was not kept.
- **Found later:** the waits are [turns at memory](../check-of-0.6.0.md#why-calls-waited). With no fault at all, steps took up to 14 s.
- **Why there is no test:** the waits came only among a dozen programs on saturated cores, and one seed gave 30 s in one run and 38 s in another. A limit in seconds would test the machine.
