# An append skipped a join's checks, and refused what a join takes

- **Showed:** `files/append_skips_checks` (a, c and d), `files/append_refuses_what_joins`.
- **Cause:** an append had its own copy of part of the rules, and could only add elements to coordinates.
- **Fix:** both use `joining.cpp`, and an append gives the array's whole new description. Where a join would drop a coordinate, the array
  keeps its earlier values and gets missing ones. It keeps attributes that the files lack, since its owner may have set them.
- **Tests:** the cases, and `tests/files/test_one_set_of_rules.py`. `test_appending_equals_joining` required the refusal of a file without
  bounds, which a join takes. `test_an_append_takes_nothing_from_the_array_in_silence` replaces that row.
- **Cost:** an attribute in which the files differ from the array is now dropped, with a warning.
