# Light sums were lent, and took ten times as long

- **Found by** a review of the nightly run's report on 128 machines.
- **How it showed:** the sum of `hits` lent 27 million iterations, whose borrowers then fetched them element by element. No answer was wrong.
- **Cause:** the time to open a first block was taken for the cost of every iteration.
- **Fix:** opening is timed apart, and [every prediction is checked](../checked-predictions.md).
- **Test:** `bugs.loops.light_sum_is_not_lent`, `placement.Estimate`.
- **Cost:** a loop whose few costly iterations come at random is up to 15% slower.
