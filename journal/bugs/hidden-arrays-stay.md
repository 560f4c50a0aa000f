# Hidden arrays stayed too long

| showed as | found by | cause | fix | test |
|---|---|---|---|---|
| the embedded cluster never freed a killed import if its programs each ran for under 30 s | a tester (model) of the operator's commands | ages count in ticks of a leader's timer, which each start began again. It came with [the fix for clocks](removed-by-name-and-clock.md) | a cluster that stops for lack of programs removes what is ageing, as nothing can use it | `store.Ages.EndWhen...` |
| a removed array's large coordinates held its owner's quota for a day | a tester (model) | they are kept in case the array is made again | they are removed when an edit of their owner's would otherwise be refused | `catalog.Quotas.TakeBack...` |

**Cost.** Catalog format 4 has one more kind of entry, and the names of such coordinates.

**Tried.** These were reasoned about. Counting the time that a cluster was down would trust a wall clock again. Leaving such coordinates out of the quota would let
a user who imports and removes in a loop fill the disks.
