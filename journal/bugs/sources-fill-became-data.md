# The fill value of a virtual dataset's source was imported as data

- **Found by:** an independent test of the fixes of imports.
- **Showed:** `formats/virtual_dataset_makes_a_sources_fill_data`.
- **Cause:** only the virtual dataset's own fill value was known.
- **Fix:** cells that hold their source's count as gaps.
- **Tests:** the case.
- **Cost:** such sources are read twice.
