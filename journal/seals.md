# Resuming beside an empty disk

Voters A and B look whole, and C is empty. B and C may have saved a write without A, and B may have been rolled back since. When can the group rule
that out, and so resume with no operator?

**It never does.** Release 0.5.0 tried after a stop in order, and [that was dropped](#why-seals-were-dropped). Each node logged a *seal* that named the runs of its peers. If A's and B's
agree, B has not caught up since, because it would have needed A's report.

One history passes unseen. The cluster is stopped, and A stays down while `tarn recover` resumes B and C. Then B is rolled back to that very stop,
and C is emptied. The three disks then hold the same bytes as after a plain stop and a new disk, so every design treats the two alike. That was a
stated assumption, and `recovery/seal_of_a_node_that_stayed_down_vouches_for_a_rollback` shows it.
A node that runs [always voids its seal, or stays silent](bugs/unerased-seal-vouched.md).

**After a crash, no design can.** Compare two histories in which A never stops:

1. B crashes. Later C loses its disk. Both start again.
2. B is paused, and a snapshot is taken of its disk. Later A is cut off, B wakes, and B and C save a write. B is rolled back, C loses its disk, and
   both start again.

A gets the same messages in both, and all disks end with the same bytes. So a group that resumes unasked in the first loses a write in the second,
to one rollback. The first is the original form of `recovery/missed_split_and_one_lost_disk_stop_groups`, and the second is of the kind that
`recovery/one_rollback_beside_a_new_disk_loses_writes` forbids. We keep the write, so the former case runs a plain `tarn recover`.

| option that lost | why |
|---|---|
| a flag for a clean stop, with equal logs | B is stopped, copied and started, and then A is stopped while idle. Both have the flag and the same log |
| a token that `tarn down` gives to all nodes | Nodes on several machines are stopped one by one |
| a note that `tarn recover` leaves beside `cluster.toml` | Nodes on other machines never see it, and on one machine a snapshot takes it back too |
| telling A later that the others went on | A is down from before that moment until both who knew have forgotten |
| the log's change time, as a sign of files that were overwritten | A snapshot of the disk takes that back too |
| taking a refused connection for proof that B had died | A firewall or a proxy refuses connections too |

## Why seals were dropped

In that history all 48 rows were stale, with no array in doubt. Seals had also lost writes twice in other ways, and each fix added a rule. All that they
bought was one command less after a disk is replaced in a stopped cluster. Without them the groups wait, and the operator's `tarn recover` is the word that
nothing was rolled back, as after a crash. A folder of 0.5.0 keeps its file `seal` and its label in the log, and nothing reads either.
