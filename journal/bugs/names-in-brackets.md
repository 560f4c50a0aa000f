# `tarn rm '[old]'` removed `old`

- **Showed:** `rm` and `export` acted on other arrays than those named (`files/rm_removes_another_array`).
- **Cause:** CLI11 reads an argument in square brackets as a list. It also gives `++` and `%%` meanings of its own.
- **Fix:** `tarn-files` adds a NUL to such words before parsing, and takes it off every option's values. This version of CLI11 has
  no setting for it, and taking the unparsed rest instead would turn a mistyped option into a name.
- **Tests:** the case, and `test_names_are_taken_literally`.
- **Cost:** none.
