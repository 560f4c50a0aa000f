# A returned node's history could not be kept once the groups had split and moved

- **Found by:** an independent test of the [fix for keeping a history](keeping-a-history-erased-it.md).
- **Showed:** `recovery/keep_history_beside_two_added_nodes`. `--accept-loss` refused, and refused again after the operator had followed its advice.
- **Cause:** the advice was to empty the nodes of one child that still served. By then the nodes that were emptied first had copied the later history
  again. With all emptied together a second bug showed: a child could not begin from its parent's blocks on a node that had once dropped it.
- **Fix:** the refusal comes at once, and names all the nodes to empty together. A child that the operator begins ignores that node's tombstone.
- **The first fix ignored every tombstone.** The simulator found, in one of 3,000 seeds, that the repeated command then began a child again that had just
  moved away, which passed for a rollback. It now ignores only one that can't be of the history that resumes.
- **With three added nodes the command never ended,** as an independent test showed. A retired parent resumed on nodes that the map didn't name, and
  the planner turned back the move that was to correct the map (`catalog.Planner.LetsTheMapFollowARetiredGroupToOtherNodes`).
- **Cost:** none.
- **Option that lost:** giving up children that serve without asking. A later `--accept-loss` for a real loss would then erase all that was written since.
- **What stays:** groups that only the named nodes hold are lost with their folders, as the refusal says.
- **Tests:** that case. It used to empty the two added nodes, and now empties those that the refusal names. It requires the same values.
