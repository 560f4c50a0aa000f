# The mean of times in another unit was about their least

- **Found by:** an independent test of the clients.
- **Showed:** `python/mean_of_converted_times_is_their_least`.
- **Cause:** xarray converts NumPy's times to a unit that its code expects, but not a duck array's.
- **Fix:** lazy times get the same unit. Those that the program made microseconds are still scaled on the cluster.
- **Tests:** the case.
- **Cost:** none known.
