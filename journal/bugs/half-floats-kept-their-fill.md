# Missing cells of a float16 dataset were imported as data

- **Found by:** an independent test of imports.
- **Showed:** with a `_FillValue` of -9999, they became -10000.
- **Cause:** netcdf-c gives float16 as float32, so the mark was not rounded as the cells had been.
- **Fix:** the marks of such a dataset are rounded to float16.
- **Tests:** `formats/half_floats_keep_their_fill`.
- **Cost:** none.
- **Tried:** rounding every mark. One of 1e-30 then blanked all zeros (`formats/tiny_fill_blanks_half_float_zeros`).
