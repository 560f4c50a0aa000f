# A backup was restored as something else

- **Showed:** coordinates and attributes were lost, changed, or taken from another array (`files/backup_restores_in_part`,
  `files/backup_merges_unlike_coordinates`).
- **Cause:** the importer's rules for strangers' files, and the merging of several arrays' descriptions.
- **Fix:** see [exact-backups](../exact-backups.md). Two projections or meanings under one name are refused, as other programs would misread one.
- **Tests:** the cases, and `tests/files/test_backups.py`.
- **Cost:** an export reads its coordinates back once or twice. Some exports have one more attribute, in a format of version 1.
