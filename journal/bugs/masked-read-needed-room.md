# A read by a mask needed disk and quota

- **Showed:** `a[mask]` failed on a full cluster, and at a user's quota, once it picked over 256 points.
- **Found by:** an independent test of the manual's caveats.
- **Cause:** `gather` saved the points in a hidden array, and read that.
- **Fix:** it collects them.
- **Tests:** `xarray/masked_read_needs_room`.
- **Cost:** none was measured.
