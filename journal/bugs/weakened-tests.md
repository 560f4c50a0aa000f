# Tests that had been weakened

**Found by** the review of 0.2.0.

| test | what it missed | now |
|---|---|---|
| the fault checker | any error in a call that touched an outage | it excuses only a lost majority or an unknown outcome, in the outage or within 3 s of it. An outage that fills every disk also excuses an error that says so |
| `Gauge` | a node that is blamed for slow or dead peers | `node.LinkMeterTest` runs the meter over simulated links |
| `Homes` | both neighbours of a slow node failing | it is restored, and failed: the slow node got three groups where two would do. Groups with least choice are now placed first |
| `SmallMemory` | sparse writes that hold whole blocks | the same loop must be saved, as blocks are now [always encoded](early-writes-refused.md) when room is short. One that is too large even so must be refused |
| `DenseRows.AreUsed…` | nothing, but they [failed on a busy machine](tests-on-a-busy-machine.md). `DenseVersions` then left out the adaptive policy, as an independent check (model) found | they run under both policies with the same bounds. Only the iterations that the loop reports as lent are excused, and `Planning.OnlyIterationsThatAreWorthItAreLent` checks the loans |
| `bodies/later_iteration_sets_up` | a loop that took 15 to 90 s, as the same check found | it must end before a process with a worker's priority has had 15 s of a core. On an idle machine that is the first limit |
| `holds` in `tests/bugs` | a loop that ran serially before it failed | only two may, each for the one reason that it names |

`Judged.ALinkThatFlapsStaysAside` has its [spell of 9 s](flapping-link-taken-back.md) again.

The buffer pool is still not poisoned under AddressSanitizer, and ThreadSanitizer still has its two suppressions.
