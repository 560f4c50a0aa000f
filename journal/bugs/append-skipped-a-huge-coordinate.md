# An append took files of other places

- **Showed:** `tarn import --append` took a file whose latitudes were 50 degrees off, if they took over 256 MiB.
- **Found by:** a reviewer (model), from reading.
- **Cause:** the array kept nothing of such a coordinate.
- **Fix:** it keeps [a digest](../dates-on-the-cluster.md#coordinates-that-are-too-large-to-keep). An array that 0.3.0 made has none.
- **Tests:** `files/append_skips_huge_coordinate`.
- **Cost:** the import of a single file now reads that coordinate too.
- **Later:** a tester (model) found that text of over 2^26 characters had no digest, and that Python compared no text. NetCDF's is now read in parts (`files/append_skips_huge_text`).
- **Later still:** a coordinate that can't be read, as with over 2^22 names in Zarr, left no trace, so only a join refused it. It now leaves a digest that matches nothing (`files/append_skips_unread_coordinate`).
