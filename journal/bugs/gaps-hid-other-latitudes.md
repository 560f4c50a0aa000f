# Gaps in a coordinate hid that it was another

- **Showed:** an append took `[NaN, 50]` for `[10, NaN]`.
- **Found by:** an independent model tester.
- **Cause:** a cell that either lacked was not compared, as libraries differ in what they mask.
- **Fix:** only one of the two may have more gaps, and some cell must be left to compare.
- **Tests:** `test_gaps_in_latitudes_do_not_hide_other_places`.
- **Cost:** none.
