# An array with a copy of an export's attributes lost its zeros

- **Found by:** an independent test of imports.
- **Showed:** `formats/zarr_derived_from_an_export_loses_its_zeros`.
- **Cause:** one attribute made an array pass for an export, whose fill value marks missing cells.
- **Fix:** the array's own metadata must be an export's too: its fill value and codecs.
- **Tests:** the case, and `test_copied_attributes_make_no_export`.
- **Cost:** an export that another program has compressed anew is read as that program's.
