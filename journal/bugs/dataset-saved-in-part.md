# `tarn.save` left out some of a Dataset

**Showed:** `python/save_dataset_drops_variables`.

**Cause:** a variable that any attribute named was taken for a mere note, even if that was its own attribute, and coordinates that
fit no data variable had no place. Nothing checked that all had been placed.

**Fix:** `_members_of` places variables until none is left. One that only describes others, and that no array has taken, becomes
an array or a label of the first. All are checked and converted before the first is written.

**Tests:** the case, and `tests/python/test_alignment.py`.

**Cost:** a Dataset with no data variable, or with a slash in a variable's name, is refused. **Failed attempts:** none.
