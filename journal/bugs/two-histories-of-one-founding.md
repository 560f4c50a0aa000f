# A later backup of one node undid saved writes on all three

**Showed.** The cluster was put back to Monday's backup and went on. One node was then restored from Tuesday's, and its log won
(`store/backup_of_a_history_left_behind`). `tarn add` did the same with the folder of a node that a restore had forgotten
(`store/added_node_gets_an_old_folder`).

**Found by.** A tester (model) of the operator's commands.

**Cause.** Both histories have the same founding and count the same terms, so Raft took their entries for the same.

**Fix.** Restarted replicas compare the ends of their logs. One that most voters contradict begins again empty. A local `tarn add`
skips the IDs of folders that are there.

**Tests.** Those cases, and `store.StoreTest.ALongerLogOfAHistory...`.

**Cost.** Queries and reports are up to 430 bytes longer. Logs that no longer overlap are told apart by
[eras](restores-left-no-sign.md).

**Tried.** Random terms lost: they keep the logs apart, but the stray one can still win. A lasting sign of each restore needs a
stored list of all terms.
