# `tarn set` kept the spaces that people type

- **Showed:** `--text "Oslo, Bergen"` named a station " Bergen", and `"units = mm"` set an attribute called "units ".
- **Found by:** a tester (model).
- **Cause:** only `--values` and `dimensions=` were trimmed.
- **Fix:** every item of a list, every key and every value is.
- **Tests:** `files/typed_spaces_are_kept`.
