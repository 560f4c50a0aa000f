# A retried replacement lost the write that it was refused for

- **Found by:** an independent model tester of [past reads](../past-reads.md). 0.6.0 lost the write at the first try.
- **Showed:** a replacement by stale values conflicted. The same line, run again, overwrote the other program's write if it made a new `ndarray`, as `astype` does.
- **Cause:** the conflict took the thread's first read away, and left it only on the refused buffer.
- **Fix:** that read stands until the thread reads the array again, or calls `.load()`.
- **Tests:** `xarray/retried_replacement_loses_the_write_that_it_was_refused_for`.
- **Cost:** unrelated values conflict until they are loaded, and not just once.

The same tester found two regressions that no release had:

- A long series that replaced a short growing array had a block for each value, and its mean took 700 times as long. A much longer successor now grows only if its rows have 1,024
  elements (`xarray/replacing_a_growing_series_is_far_slower`).
- An attribute that is a pandas object could no longer be saved (`xarray/attribute_from_pandas_can_no_longer_be_saved`).
