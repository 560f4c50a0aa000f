# A removal that removed nothing ended the handles of a renamed array

- **Found by:** an independent test of the catalog.
- **Showed:** `hangs/remove_kills_a_renamed_arrays_handle`: "used after the array was removed", of an array that existed.
- **Cause:** the program forgot whichever array had the name just before the removal.
- **Fix:** it forgets that array only if the catalog no longer has it.
- **Tests:** the case.
- **Cost:** one more read of the catalog in each removal.
