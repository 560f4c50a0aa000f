# Transfers waited for a slow link after its node was set aside

- **Showed:** beside a link of 1 or 2 Mbit/s, a `put` and a scattered loop waited 11 to 13 s, and a `get` that began after the verdict 5 s.
- **Found by:** the review of 0.2.0.
- **Cause:** a transfer went on for as long as the node answered pings. And a program chose a replica without regard to the verdict.
- **Fix:** when a node is set aside, bulk calls to it that are under way fail, and their callers choose again. Programs ask it last.
- **Tests:** `net.Ways/CallsTest.OnlyTransfers...`. The same two spells then gave 4.1 and 4.7 s. The order of replicas has no test: three
  whole-cluster cases that were tried passed without the fix too, as the long waits come only in some spells.
- **Cost:** a transfer that only that node can serve starts again once.
- **Still open:** the verdict itself takes 3 to 5 s on such a link (`network/full_link_is_judged_late`). In five spells of the promises' check at 1 Mbit/s, on an overloaded
  machine, the longest wait was 8 s. In four later spells the verdict came after 1.7 to 3.9 s, and in the two with long waits, calls went on for 2.1 and 4.4 s more. So a
  sooner verdict, such as from the node's peers, would not meet the case's 4 s by itself. It has not been tried.
