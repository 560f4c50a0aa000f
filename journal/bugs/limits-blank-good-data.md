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
- **Float limits within the packing's reach** are taken as unpacked, as NCEP's are meant. If they are meant as stored, codes beside the data raise the
  question (`test_codes_beyond_float_limits_within_reach_are_not_data`).
- **What no reader can tell:** two such files have the very bytes of sound ones with unpacked limits. One holds only a few codes, far from its limits
  and its type's ends, like an even field. The other has over 16 codes, and more of them than other values, like a wind that passes through zero.
  To ask would refuse the sound files, so these need `--limits stored` (`files/codes_within_reach_of_float_limits_pass_for_data`).
