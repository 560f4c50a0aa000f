# Absent chunks of Zarr text were imported as empty strings

- **Found by:** an independent test of imports.
- **Showed:** `formats/zarr_text_equal_to_its_fill_is_blanked`.
- **Cause:** the fill value was read only for numbers.
- **Fix:** text starts out as its fill value.
- **Tests:** the case.
- **Cost:** none.
