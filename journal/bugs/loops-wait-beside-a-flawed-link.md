# Loops waited beside a link that lost large packets, or that was late to their caller

**Found by** `faults.Fault/LastingBadLink`, in which callers must get on within 60 s while the fault lasts. Nothing was wrong or lost in any run.
Its limits and load are unchanged.

## A stalled shortcut

- **Showed:** in 2 of 30 runs of `LargePacketsLostToOnePeer`, one loop waited until the link was mended. It did so in 4 of about 80 later spells of that fault.
- **Cause:** a call's pings go through the nodes, and so took the detour, while its answer was stuck on a shortcut. Both hangs that were traced had a worker's reply held
  in the proxy. A node closes shortcuts only at the moment that it takes a detour, and TCP gives up only if nothing acknowledges. How this one escaped was not traced.
- **Fix:** whoever has calls on a shortcut pings it after 1 s without an answer, and closes it after 4 s. The calls then go through the nodes.
- **Tests:** `net.Encryption/ShortcutTest.CallsOnOneThatStalls...`, and the fault test. No call hung in 72 spells.
- **Cost:** calls are sent again if a worker is paused for 4 s, or one message takes that long.
- **Tried:** nothing else. Refusing shortcuts during a detour would close only one of the gaps.

## A link that is late only for callers

- **Showed:** under `LateToCallers`, with four runs at once on five cores, callers took 32 to over 60 s to get on.
- **Cause:** nodes time only their links to each other, so that node was never set aside. A caller ended any detour at the first direct answer, however late. So each of
  a loop's many rounds took 0.4 to 0.8 s, often while it held locks that others needed.
- **Fix:** a program [races](../../docs/internals/network.md#cut-links) the two ways, and keeps to the other while that is much quicker.
- **Tests:** `net.LateLink`, and the fault test, in which callers then got on in 6 to 9 s under the same load.
- **Cost:** up to two pings a second to each node whose answers are slow, and twice that if its pings are too. A third node carries the traffic of a late link.
- **Tried:** only reasoned about: setting the node aside. One program's bad link would then take it from everybody.
