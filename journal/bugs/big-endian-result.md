# A result of a big-endian type had its bytes swapped

- **Showed:** `tas.mean("time").astype(">f4").values` was about 1e-39 for 278.25.
- **Found by:** a tester (model) of the clients.
- **Cause:** the cluster's bytes were written into an array of that type.
- **Fix:** they are read in the machine's order, and then converted.
- **Tests:** `python/big_endian_result`.
- **Cost:** a copy, for such types.
- **Tried:** nothing else.
