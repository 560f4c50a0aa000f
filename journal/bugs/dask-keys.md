# Dask took two arrays that had one name in turn for each other

**Showed:** `python/chunked_opens_share_keys`: their difference was 0.

**Cause:** xarray names Dask's tasks after a file's name and modification time, and an array has no such time.

**Fix:** the engine's variables add a random suffix to the name when they are chunked. An engine has no other say in it.

**Test:** the case, with xarray 2023.1 and 2026.9.

**Cost:** two openings of one array share no tasks. **Failed attempts:** none.
