# `tarn drain ""` removed node 0, and `tarn drain 010` removed node 8

- **Showed:** both exited with 0. `--replace`, `--only`, `--id` and the commands' counts and ports were read in the same way.
- **Found by:** a tester (model) of the operator's tools.
- **Cause:** CLI11 takes an empty word for 0, and a leading zero for octal.
- **Fix:** `add_number_option` reads a decimal number and refuses anything else.
- **Tests:** `cli.CommandsTest.ReadANodesIdInDecimalAndRefuseAnEmptyOne`.
- **Cost:** hexadecimal numbers, which the manual never offered, are refused.
- **Tried:** nothing else.
