# A replacement silently ended an array's growth

- **Showed:** after a correction that cut a day or used chunks, every append failed.
- **Found by:** an independent model tester.
- **Cause:** the successor's blocks came from its formula.
- **Fix:** the successor of an array that grows by rows does so too, if it has that first axis. The nodes copy the result if its blocks are deeper.
- **Tests:** `xarray/replaced_array_stops_growing`, and `test_a_replacement_goes_on_growing`.
- **Cost:** that copy. An array of length 1 can't be told from one that grows, so growth is not passed to a successor of over 100 rows from it, nor to
  a longer one whose rows have another shape.
