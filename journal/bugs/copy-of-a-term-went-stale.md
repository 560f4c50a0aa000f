# An array kept an outdated copy of a formula's term

- **Showed:** after `model/ps` was replaced, `model/ta` showed and exported the old values, and the prefix couldn't be exported.
- **Found by:** an independent model tester.
- **Cause:** a save stored the term both as an array and as a label, since a formula that names no label is dropped.
- **Fix:** the label is only a mark, which keeps the formula and is never shown. An export lets an array stand for a copy that an import or an earlier
  release made.
- **Tests:** `xarray/export_has_the_surface_pressure_from_before_its_correction`, `xarray/saved_model_levels_cannot_be_exported` and
  `tests/python/test_saved_as_given.py`.
- **Cost:** `ta` by itself comes without `ps`. Copies that 0.6.0 saved stay until the Dataset is saved again.
