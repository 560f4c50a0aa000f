# A rebuild that only just fitted stopped writes, and a small new node cost the deleted arrays

- **Found by:** an independent test of [the fix for moves without room](moves-without-room-filled-the-disks.md).
- **Showed:** `operate/rebuild_that_just_fits_stops_writes` and `operate/small_new_node_purges_deleted_arrays`.
- **Cause:** replicas that could all fit were allowed whole disks. And a node that had filled up with replicas that it could never finish
  reported a nearly full disk, on which the catalog purges deleted arrays.
- **Fix:** the sum for a rebuild or a drain leaves an eighth of each disk free. A node's report leaves out replicas that the map doesn't yet,
  or no longer, place on it.
- **The first fix stopped a machine's replacement** in a cluster that was 88% full, as an independent test showed
  (`operate/same_size_replacement_never_ends`). One full disk stops no write, so the sum now lets one heir use all of its disk.
- **Its case then failed about once in 16 runs.** A rebuild that could not end went right up to the mark, so the next write had the deleted arrays purged. The case
  mostly looked before the purge. It now waits 5 s for that, and such a rebuild stops a sixteenth of the disk short of the mark.
- **Cost:** a rebuild that would fill disks beyond seven eighths leaves some groups on two replicas, and such a drain stops, until there is more room.
- **What stays:** a new node that finished moves leave seven eighths full has deleted arrays purged, as any other does.
- **Tests:** those cases. `catalog.Planner.FillsNoDiskForARepairThatCannotEnd` had required that a rebuild may use whole disks, and now requires the margin.
