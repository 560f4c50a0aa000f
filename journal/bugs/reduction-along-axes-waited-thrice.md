# Without a majority, a reduction along axes waited three times

- **Showed:** with two of three nodes killed in mid-loop, it failed after 131 s, and a plain `reduce` after 71 s.
- **Found by:** a tester (model).
- **Cause:** it took any error for a sign to try another way, and each way waited out a deadline of its own.
- **Fix:** a lost majority is thrown as a private kind of `Error`, which ends the reduction.
- **Tests:** `loops/reduction_along_axes_waits_once`, which idles for one deadline.
- **Cost:** none.
- **Tried:** nothing else.
