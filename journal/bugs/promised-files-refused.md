# Files that the manual allows were refused

- **Showed:** `files/promised_files_are_refused`, `ordinary-files/text_limit_on_a_coordinate`, `ordinary-files/time_zone_without_a_sign`.
- **Cause:** a coordinate's limits were parsed before they were ignored. Time units, Zarr's filters and lzma were each read in one form.
- **Fix:** a coordinate's senseless limits are dropped. Packed dates and zones without a sign are read. After a filter, transposes and byte
  swaps are undone in their place. lzma detects its container.
- **Tests:** the cases, and `tests/files/test_spellings.py`. `text_limit_on_a_coordinate` exported twice to one name, so it could never
  pass. Its helper now gives `--overwrite`, and it checks the same values.
- **Cost:** none.
