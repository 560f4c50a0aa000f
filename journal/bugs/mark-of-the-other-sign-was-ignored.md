# A missing mark of the other sign was ignored

- **Found by:** an independent test of imports.
- **Showed:** a uint16 with a mark of int16 -1 kept its cells of 65535 as data.
- **Cause:** a mark that the type could not hold was dropped.
- **Fix:** if a cell has that mark's bits, the import asks for `--fill`.
- **Tests:** `test_a_mark_of_the_other_sign`.
- **Cost:** none.
