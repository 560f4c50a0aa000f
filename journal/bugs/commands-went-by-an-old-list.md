# Commands went by a list of members that was out of date

**Showed.** After Ctrl-C in `tarn add`, every `tarn up` failed (`store/interrupted_add_stops_up`). Once the founders were
replaced, `tarn up` and `tarn status` followed an emptied node's first map (`store/survey_goes_by_the_first_map`), and so did a
catalog that began again (`store/lost_catalog_recalls_the_founders`). A write could wait 400 ms for a drained node.

**Found by.** A tester (model) of the operator's commands, and `store.Membership.NoWriteWaitsForATimer...` when the log's timing
changed.

**Cause.** Each trusted either `cluster.toml` or the map, whichever was the older. The router tried the next node of its map just
before the newer one came.

**Fix.** `tarn up` lists and starts a member that the file lacks. A survey keeps the file's later nodes unless a catalog's leader
answers and they hold nothing. A catalog in a new epoch asks the file's nodes for their maps too. The router pauses once after a
refusal that names no leader.

**Tests.** Those, and `store/up_misses_a_member_just_added`. Nodes that restart may have leaders before they apply the catalog's
last entry, so `tarn up` also starts a member that shows only while it waits for blocks. With `--while-used` it doesn't wait for those, and asks
the catalog's leader instead. `--only` asks too before it refuses a node that the file lacks, if the cluster serves.

**Cost.** That pause is 5 ms.
