# A variable with a dimension's name and a chunk of over 16 MiB could not be imported

- **Showed:** `files/backup_cannot_be_imported`.
- **Cause:** netcdf-c 4.9.0 enlarges its cache for such a chunk, and reopens the dimension's dataset in place of the variable's.
- **Fix:** files are opened with a cache of another size than the default, which it leaves alone.
- **Test:** the case. **Cost:** none.
