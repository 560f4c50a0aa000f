# `--accept-loss` left groups waiting, or resumed them from the wrong log

**Found by** testers (models) of the operator's commands, and reading.

| showed | cause | fix | test |
|---|---|---|---|
| it resumed from a replica that had long been left behind, while the good one was only down, and that was then overwritten | it went by the voters of the best log that answered | it refuses while a holder in the map is silent, or while the map itself may be old | `store/accept_loss_awaits_a_silent_member` |
| a group that lay only on forgotten nodes was out of reach | restarted nodes knew only the first map | they log the last, and the command has them recall it | `store/group_on_forgotten_nodes` |
| a group didn't resume if the best log was a learner's, or its voters had left | nobody with that log could be elected | its replica logs new voters, in a new epoch | `operate/accept_loss_beside_a_learner`, `store/best_log_has_voters_that_left` |
| two lost disks that returned together waited | the survivor had restarted, and forgotten its commit in the new epoch, so it had no snapshot that they would take | that commit is saved at once | `store.Founding.TwoLostDisks...` |
| a forgotten removal left a name that couldn't be read | taking stock ignored dropped arrays | it removes them | `store.GoingBack.AForgottenRemoval...` |

`store/lost_catalog_recalls_the_founders` no longer waits for departed replicas to be dropped.

**Cost.** A small cluster that has lost its catalog must start all its nodes first. Catalog format 4 gains a field.

**Tried.** Starting every node from its logged map lost: one from another history could have the same version as the true one.

A named step's record and its writes can lie in groups that go back by different amounts. [Such a step now throws](named-step-parted-by-a-loss.md).
