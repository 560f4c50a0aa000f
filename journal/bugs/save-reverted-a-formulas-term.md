# Saving one array put a formula's term back

- **Showed:** after `run/ps` was corrected, opening `run/ta` as a Dataset and saving that under `run/` restored the old `ps`. A second Dataset with the same `ps` was refused.
- **Found by:** an independent test of [the fix that caused it](saves-lost-a-datasets-variables.md), before any release.
- **Cause:** the copy among `ta`'s labels was saved as the array.
- **Fix:** opening notes the checksum of such a variable, and one that is unchanged leaves an existing array alone. So does one that equals it.
- **Tests:** `xarray/saving_one_variable_reverts_surface_pressure`.
- **Cost:** none was measured.
