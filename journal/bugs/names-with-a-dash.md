# `tarn rm -- -x` and `tarn rm ++` failed

- **Showed:** `files/name_starts_with_a_dash`.
- **Found by:** a tester (model) of the fix for names in brackets.
- **Cause:** `tarn` parsed the arguments that it hands to `tarn-files`, and CLI11 took those two for itself.
- **Fix:** it hands them on unread.
- **Tests:** the case. **Cost:** none. **Tried:** nothing else.
