# Commands changed something other than what was named

- **Found by:** an independent test of the operator's tools.
- **Showed:** `tarn restore DIR '[a]'` restored `a`. `tarn rm --now=false` kept nothing. `tarn set --coordinate ''` changed the array's own attributes, `--text ''` stored one empty name, and `--values` rounded large integers.
- **Cause:** only the commands for arrays switched CLI11's lists off. Two flags were tested for presence, and an empty value passed for none.
- **Fix:** `tarn` and `tarn-files` parse with `parse_literally`. Flags are bound to their values. `--dir`, `--cluster`, `--coordinate`, `--text` and restore's `--as` can't be empty, and a whole number that would be rounded is refused.
- **Test:** `bugs.operate.commands_misread_arguments`.
- **Cost:** none.
