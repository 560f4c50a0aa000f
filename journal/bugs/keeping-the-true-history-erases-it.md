# The steps that keep a returned node's history can erase it

**Open.**

- **Found by:** an independent test of the fixes of recovery.
- **Showed:** `recovery/keeping_the_true_history_erases_it`. Two nodes were rolled back, and the third was replaced while it was away. After `tarn recover --accept-loss`, a quarter of the array had its old values.
- **Cause:** by reading, the repair had copied the rolled-back history to a fourth node. Recovery resumed from that copy, and the true node's logs were written off.
- **Tried:** nothing yet. `plan_loss` could refuse while a replica that is astray holds saved writes, and name the nodes of the other history.
