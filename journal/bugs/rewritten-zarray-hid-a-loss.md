# An export whose `.zarray` had been rewritten lost a chunk unseen

- **Found by:** an independent test of the fixes of imports.
- **Showed:** `formats/reformatted_export_hides_a_lost_chunk`. No release had it.
- **Cause:** an export was known by that file's text.
- **Fix:** it is known by its mark, fill value and compressor.
- **Tests:** the case.
- **Cost:** none.
