# Four requests checked no right

Found by reading. The library sends none of them.

| request | what a user could do | fix | test |
|---|---|---|---|
| `StartWorker` | start a worker under another program's public ID. The operator's program adopted it, and a user's was locked out | an ID carries a hash of its user's name | `RequestsTest.NobodyStartsAWorkerUnderAnothersId` |
| any call about a dead worker | read the end of its standard error | the reason goes to its user and the operator | `RequestsTest.ADeadWorkersLastWordsAreItsUsersAlone`, `Strangers` |
| `Renew` | pin any array's old versions | the gate takes out what the user may not read | `Rights.OnlyAReaderCanKeepOldVersions` |
| a branch of a tree | make a node copy one buffer any number of times | limits on leaves and bytes for each node, and on the replies gathered | `Strangers.ASmallBranchCannotGrowWithoutBound` |

`RequestsTest.EveryOneHasItsCheck` sends every method number as a user, and fails on one that is served and not listed.

Refusing a whole `Renew` lost, as one array would then end the leases of all the others. So did waiting for the catalog, as locks would lapse while it
has no leader. A secret in `StartWorker` would do as well as the hash, but a node that no longer has the worker could not use it.

**Cost.** IDs have 40 random bits. A caller whose branch is refused makes its calls directly.
