# Saves skipped or destroyed a Dataset's variables

- **Showed:** a corrected surface pressure was saved, and its array kept the old values. Replacing the temperature removed the pressure.
- **Found by:** an independent test of file formats.
- **Cause:** a variable that a formula names was stored only as a label of another array.
- **Fix:** it is an array too, and opening a prefix takes that for any copy among labels. A successor keeps the variables that are only labels, or the save refuses.
- **Tests:** `xarray/dataset_save_skips_a_formulas_variable`, `xarray/replacing_one_variable_destroys_another` and `tests/python/test_saved_as_given.py`.
- **Cost:** such a term is stored twice. A replacement that would lose a variable raises.
