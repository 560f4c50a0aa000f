# Valid limits blanked or changed good data

- **Showed:** packed values with integer limits in unpacked units came in missing, or as unsigned (`files/integer_limits_on_packed_values`,
  `ordinary-files/integer_limits_blank_the_field`). `--limits stored` was ignored (`files/stored_limits_are_overruled`).
- **Cause:** only float limits could be unpacked, and the option counted only where the code saw two readings.
- **Fix:** `limits.cpp`. The option always wins. Integer limits of another type follow the rule for floats. JSON and text have no types,
  so theirs are taken as stored. Either way the decoder counts the different values on each side, and asks if they speak against the reading.
- **Tests:** the cases, and `tests/files/test_readings.py`.
- **Cost:** a file with stored limits of another integer type, and codes beyond them, now needs `--limits stored`.
- **What failed:** counting alone took a day that has only codes for unpacked values (`files/few_values_decide_the_limits`). A few close
  values beyond the limits now always raise the question. In Zarr, a few real values beyond unpacked limits are still blanked
  (`files/zarr_limits_blank_rare_values`): to ask would refuse every store that has stored limits and codes.
- **Not done:** asking about float limits within the packing's reach. NCEP's files have those, in unpacked units, and import rightly. If
  such limits are meant as stored, codes beyond them stay data unless `--limits stored` is given.
