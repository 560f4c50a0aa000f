# A store with no mark was taken for this cluster's, or for another founding's

**Showed.** A node given the `store` of another cluster that 0.2.0 had founded replaced its peers' data
(`store/unmarked_store_of_another_cluster`). A store that had lost its empty mark was shut out for good
(`store/lost_mark_shuts_a_store_out`).

**Found by.** Testers (models) of the fix for founding anew.

**Cause.** Any store with data and no mark was given the identity 1, unseen.

**Fix.** The log keeps a copy of the mark. A store with neither is marked only once its logs have been compared with their other
voters'. One that is not this node's stays out, unchanged, and passes for an empty disk so that the others resume.

**Tests.** Those cases, and `store.Founding.TheLogRestoresMarksThatWereLost`. The first case only deletes marks, so the label now
catches it; `store.Release` with `InMidMove` has stores that the releases really wrote.

**Cost.** The first start after an upgrade takes one more exchange. Log records 3 gain the label.

**Tried.** The ports in the catalog's map lost as a sign of the cluster: only the catalog's nodes have them, and operators edit
them.
