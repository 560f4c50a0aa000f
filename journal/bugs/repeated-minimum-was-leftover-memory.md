# A repeated minimum or maximum was leftover memory

- **Found by:** an independent model tester.
- **Showed:** with no fault, `reduce` with `min` gave 6.9e-310 for values from 280 to 281, from about its fifth call on.
- **Cause:** when a seal was due and planned pieces waited for their halos, the scheduler went straight to `start_rows`, although the scout had the cursor. That opened a piece and started none of it.
  The scout then took all its iterations, and the empty piece was folded. `min`, `max`, their located and `nan` forms take the first value for granted. Sums, means, counts and `collect` give nothing for no values,
  and a user's operator never has a plan.
- **Fix:** the exception is gone: waiting pieces have not run, so a seal needn't wait for them. An empty piece is dropped before the sealer or the fold sees it.
- **Also read:** the other folds on workers (records, planned pieces, gathered chunks) never have an empty stretch. A planned piece spoils the open seal, and a try that resumes has no plan.
- **Cost:** none.
- **Tests:** `loops/repeated_minimum_returns_garbage`, `loops/regular_minimum_returns_garbage`, and `bodies.drawn_with_tiny_thresholds`, of whose 48 runs 9 were wrong with the fix taken out.
