# Running totals fell on dry days, and long folds overflowed where NumPy's don't

**Showed:** `xarray/running_total_falls_on_dry_days`. Ten years of rain fell on 144 days, and `cumsum().diff() > 0` counted 4,446 wet
days for 4,304. A product of over 16,384 factors with a zero in one part and an overflow in another gave NaN for 0. A long sum of
-1e308, many ones, and 1e308 twice gave infinity.

**Cause:** scans and long folds were cut into parts, and the parts' results combined. Each error was within the promised 1e-12 of the
terms, but a comparison or an overflow turns the last bit into a different kind of answer.

**Fix:**

- Running sums and products are made term after term (`expressions/scan.cpp`), so they have NumPy's bits. An iteration walks a tile of
  lines for up to 65,536 elements, and the next loop goes on from the stored totals.
- Products are never split, and take their factors in NumPy's order.
- Long sums are still split, as most users' means are such. A part whose finite terms come to 2^1000 gives a marker that no other part can
  cancel. Where the whole comes to that marker, the sum is made again in NumPy's order. Ordinary data pays one comparison for each part.
- So is a long variance that comes to infinity. An independent test found that the last bit of a mean of 4.5e199 was enough for that.

**Tests:** the case, and `tests/python/test_folds.py`, of which 12 tests in 14 fail without the fix.

**Cost:** seconds to compute and save, on three nodes of one thread that shared two cores. Single runs on a busy machine.

| running total of | `--memory` | before | after | `a + 1` |
|---|---|---|---|---|
| 730 by 180 by 360, along time | 2G | 5.7 | 7.7 | 2.0 |
| the same, along longitude | 2G | 26.0 | 7.8 | 1.9 |
| 3,650 by 4,000, along time | 2G | 2.0 | 2.0 | 0.6 |
| one line of 10 million | 2G | 5.7 | 2.6 | 0.4 |
| 1,460 by 180 by 360, along time | 96M | 19.6 | 16.5 | 4.7 |
| one line of 30 million | 96M | 36.0 | 9.7 | 1.3 to 2.9 |

A single line now uses one thread, however large the cluster.

**Lost on paper:**

- To keep the segments, and add their offsets from the innermost level outwards. That never falls, but a segment's product can still
  overflow or vanish, and survival probabilities do vanish.
- To stay in order with today's nodes, by folding from a carried total at each of log8(n) levels. It reads the data 8 times at each level.
- To sum again whenever the split sum is not finite. Any NaN in the data would then send a whole archive through one thread.

**A wrong guess:** that an iteration which writes many elements would be too slow, above all beyond memory. It beat the masks that it
replaced in four of the six rows.
