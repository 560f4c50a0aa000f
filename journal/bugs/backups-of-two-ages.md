# Backups of two ages served half a loop

**Showed** as `store/backups_of_two_ages`. Three of six nodes were given Monday's backup, and three Tuesday's. `tarn up` adopted them, and an array that
one loop had filled held both days' values.

**Found by** a tester (a model) of restores.

**Cause.** Each group resumed from its best log. That was Monday's in the groups that lay on the first three nodes alone.

**Fix.** At any one moment, most voters have every committed entry. A group whose adopted replicas show otherwise waits until a loss is accepted.
`store.Copies.OfTwoAges...` tests that too.

| option that lost | why |
|---|---|
| comparing the files' times | `cp -r` resets them, and a node that had been down for days has an older store by right |
| comparing the logs in `tarn restore` | on real machines no command sees two stores |
| putting every array in doubt at each adoption | a moved `./tarn-data` would stop working |
| making the check at every start | one node that lags and one that is rolled back look the same, and must resume by themselves |

**What stays unseen.** A group whose stores are all older looks idle. So it serves while the others wait, and an array with no block in those is not put in doubt.
Nothing is noticed unless some group has a newer store and mostly older ones, or if the logs are from before origins. [A later fix](older-copies-of-one-group-passed-for-idle.md) sees more.
