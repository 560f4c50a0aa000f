# A table's levels were ignored

- **Showed:** a series indexed by `rank` and `level` was stored upside down, as its ranks were the array's levels. One indexed by `y` and `town` was stored along `x`.
  One whose `time` was text such as `01/02/00` was stored along `lead`.
- **Found by:** a tester (model) that did not write the code.
- **Cause:** any level could agree with any coordinate, an index of several levels had no name, and an axis called `lead` or `hour` was guessed to have the better claim.
- **Fix:** a level must agree with the coordinate of its name, and says which axis the index lies along. Labels named as the dates move to another axis only if they are its values.
- **Tests:** `tests/python/test_agreement.py` and `test_sources.py`.
- **Cost:** hours that pandas named `time` must be renamed for an array that has no coordinate for them, and as many days.
