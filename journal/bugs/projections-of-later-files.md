# Files of two projections joined if the first gave none

- **Found by:** an independent test of the fixes of imports.
- **Showed:** `formats/first_file_without_a_projection_lets_zones_join`.
- **Cause:** a file's own attributes of place were compared only with the first file's, and an array never gained them.
- **Fix:** the first file to give each is its witness, and the array keeps it.
- **Tests:** the case.
- **Cost:** none.
