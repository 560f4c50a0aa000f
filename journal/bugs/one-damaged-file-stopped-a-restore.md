# One damaged file stopped the restore of every array

- **Found by:** a review. [An earlier fix](damaged-index-stopped-its-group.md) had left it. An independent model tester saw the copied manifest.
- **Showed:** a manifest, an index's header or a part of the catalog that was damaged or missing cost every array of the backup, or of that group. And a manifest
  that was copied over another's was restored under the wrong number, while `--verify` called both whole.
- **Cause:** each had one copy, and nothing tied a manifest to its number.
- **Fix:** each has a *twin* with the same bytes. A reader takes from either what is whole. A verify names a damaged one, and a new backup writes both again.
  A manifest must name parts of the catalog that its own number wrote, which also holds for backups of formats 2 and 3.
- **Tests:** `backups/one_damaged_file_stops_a_whole_restore` and `backups/copied_manifest_restores_another_backup`.
- **Cost:** those files take twice the room, and are read twice by a check. Backups have format 4. The first after an upgrade writes every index again.
- **What stays:** backups of earlier releases have no twins. In format 1, an earlier manifest still passes for a later one. A manifest that is deleted counts as pruned.
  A prune by 0.4.0 may delete later releases' backups, which no change to a later release can stop. Releases since then spare what they can't read.
- **Option that lost:** both copies in one file would not outlast its loss or truncation.
