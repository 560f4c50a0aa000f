# A replay could differ under the user's own operator

- **Found by:** a review of [how replays are compared](../comparing-replays.md).
- **Showed:** a body added a clock's noise to elements and returned it to `std::plus`. After a replay, the step saved one run's total beside the other's array.
- **Cause:** the blocks had only been added to, so they had no hash. The result was not compared either, as merging it would have run the user's operator while the runner was locked.
- **Fix:** such a reduction is cut into the same chunks in every run. A worker hashes each chunk's result, without padding, and the hashes are summed beside the merges. Two runs are compared by that sum.
- **Not chosen:** to compare the partial results that reach the program. How far those are merged depends on where the chunks ran.
- **Test:** `loops/replay_differs_under_an_own_operator`, which also requires that a body which repeats itself gets no conflict.
- **Cost:** a hash for each 2,048 iterations, and 9 bytes in each partial result. It was not timed.
  A struct that a body leaves partly unset now conflicts at a replay, if no block can be compared in its place. That was so already for `collect` and `on`. Its bytes can't be told from noise,
  and the error names that cause. (`loops/own_operators_short_text_conflicts_at_a_replay`, expected to fail)
