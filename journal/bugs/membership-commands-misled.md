# `tarn up`, `add` and `drain` misjudged the members

**Found by** testers (models) of the operator's commands.

| showed | fix | test |
|---|---|---|
| `up` succeeded while an emptied node was paused, so the next disk could be taken away | a silent node counts as lacking blocks | `store/up_beside_a_paused_emptied_node` |
| `add --host` put two replicas on one machine whose address had changed | it takes the machine of a node on that host | `operate/added_node_shares_a_host` |
| `drain` waited for ever, in silence, if the others had no room | it fails after 15 s of that, and says why | `store/drain_with_no_room` |
| a last node that was drained while down was listed again | only a voter of some group is | `store/drained_last_node_returns` |
| a program couldn't use its own cluster on a full disk, after an `add` had failed | it goes on without that node if every group serves | `operate/failed_add_on_a_full_disk` |

A node whose `disk.lock` is damaged while it runs said that its store had been replaced. The two look alike, so the message now names both.

**Cost.** Beside a paused node, `up` takes 30 s and fails.
