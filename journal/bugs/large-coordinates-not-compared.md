# Files of different places were joined if their coordinate was too large to keep

- **Showed:** `files/join_skips_large_coordinates`.
- **Found by:** a tester (model) of the clients.
- **Cause:** only the coordinates that are kept were compared.
- **Fix:** a join compares such a coordinate with the first file's, tile by tile.
- **Tests:** the case. **Cost:** it reads them. An append still can't compare one, as the array lacks it, and warns. **Tried:** nothing else.
