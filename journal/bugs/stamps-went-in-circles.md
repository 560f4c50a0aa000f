# An import never ended if links in a store led back up

- **Found by:** an independent test of the fixes of imports.
- **Showed:** `formats/links_in_a_store_hang_its_import`. No release had it.
- **Cause:** the walk for stamps followed every link.
- **Fix:** it enters each folder once.
- **Tests:** the case.
- **Cost:** none.
