# An empty cluster served while real folders knew better

**Showed.** After a start on empty folders, the new cluster outvoted the first real folder that returned
(`store/empty_cluster_outlasts_a_real_folder`). Founders with their first `cluster.toml` made one while the added nodes were down
(`store/founded_again_while_added_nodes_are_down`).

**Found by.** Testers (models) of the fix for founding anew.

**Cause.** The founding with most witnesses served. And only the added nodes knew that they had been added.

**Fix.** A node that hears of another founding stops, unless that has fewer witnesses and knows of no array while its own does.
Each node notes the last added node beside the node key, and won't found a cluster without it.

**Tests.** Those cases, `store.Founding.AnEmptyClusterStops...` and `...OneFolderOfAFoundingThatWasNeverUsed...`.

The first case could ask before the real folder's node had started, and now waits for that.

**Cost.** One node on a folder of another founding that was used stops the cluster, until it is stopped. Where nodes may not write
beside their key there is no note, and nothing can tell such a start from the first.

**Tried.** Letting the older founding win lost, as it would rest on wall clocks.
