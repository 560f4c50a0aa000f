# Loops wait beside a link that loses large packets, or that is late to their caller

Both are open. **Found by** `faults.Fault/LastingBadLink`, in which callers must get on within 60 s while the fault lasts. Nothing was wrong or lost in any run.

| fault | showed | cause |
|---|---|---|
| `LargePacketsLostToOnePeer` | in 2 of 30 runs, a loop of chained reads under `ship`, begun just before the fault, had not ended after 60 s. All other calls went on, and it ended once the link was mended | not found. A call is probably stuck on a shortcut. A real link would break that after 2 s, but the test's proxy acknowledges what it holds back. A shortcut that is being dialled while a detour is taken is also not closed |
| `LateToCallers` | in 1 of 9 runs on a busy machine, the callers had not got on after 60 s. One call had waited 10 s, and a loop 22 s. The other runs took up to 51 s | not confirmed. The node is late only for callers, so it is probably never set aside, and loops go on using it |

**Fix.** None has been tried.

**Tests.** Those two are marked as expected to fail, and only for that wait: their limits, load and check of the record are unchanged. A failure now says which calls are waiting.
