# A restore left no sign, so two histories used the same indices

**Showed.** One node's backup from a history that the cluster had left behind undid saved writes, if it was so far ahead that the logs
no longer overlapped (`store/stray_backup_far_ahead`). A step that was open through a restore overwrote a later write
(`store/step_outlasts_a_restore`). An old disk overwrote a group that had begun again in a lower epoch. By reading, a try could commit after `settle` had
ruled it out, and a snapshot could take a lost index for proof that nothing had changed.

After an accepted loss, a node that restarted under load never became `up`: it compared a place in the log with an index.

**Found by** testers (models) of the operator's commands, and reading.

**Cause.** A restored group counts the same terms and indices again. Only an accepted loss was marked, and its epoch could fall.

**Fix.** The first leader after a restart begins an era with a random token. Replicas keep all the tokens, and compare them when they
recover. A data group's indices leap at each era by an amount that the token gives, so clients, workers and their caches need no new field.

**Tests.** Those cases, `store/restart_under_load_after_a_loss`, `store.Restores`, and `store.Founding.ADiskOfALaterEpoch...`.
`store.BadDisks` took a place in the log for a snapshot's index, and now takes a snapshot.

**Cost.** 40 bytes in each group's checkpoint for each restart, kept for good. Log records 3 gain an entry and a field.

**Tried.** A restarted node first awaited the last index of its leader's state, which is ahead for good if that came from a snapshot that ends with one of
Raft's own entries. A tester (model) of this fix found that (`store/restart_after_a_snapshot`).
A bounded list of eras lost, as a program's own cluster restarts at each run. A token in every snapshot, claim, read and cache
is exact, where leaps meet by a chance of one in 2^45 for each entry, but it needs every user of an index to carry it.
