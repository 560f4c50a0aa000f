# Two ways in which lazy dates were slightly off

- **Showed:** `np.timedelta64(5)` added microseconds, and a view was saved 76 ns off after `+=` on its parent.
- **Found by:** an independent model tester.
- **Cause:** a duration with no unit was taken in the cluster's, and the view kept units that no longer held its values.
- **Fix:** it takes the other operand's unit, and a change in place clears the units of every view.
- **Tests:** `test_a_duration_with_no_unit_takes_that_of_the_dates` and `test_a_view_of_dates_follows_its_parent_exactly`.
- **Cost:** none.
