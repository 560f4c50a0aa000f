# Failed syncs destroyed all deleted arrays

- **Found by:** an independent test of the operator's tools.
- **Showed:** while `fdatasync` gave `EIO` on two followers, the operator's writes purged all four of Ann's deleted arrays, with 67 GB free.
- **Cause:** a leader whose followers can't write answers `kNoSpace` whatever the reason, the client then asks for room, and the catalog took the operator's word.
- **Fix:** nobody's word is taken. Nodes have since learnt to see a file system's quota (`DiskShortage`), which was the reason for the exception. The request also says what the room is for.
  For a write, a node must be seven eighths full, or have been refused room for a block or its log. Too little room for a spill no longer counts there.
- **Test:** `bugs.recovery.failed_syncs_purge_deleted_arrays`. `Clones.AWantOfRoomThatIsLongOverPurgesNothing` required the operator's word to purge, and now requires that it doesn't.
- **Cost:** `MakeRoom` has a new field.
