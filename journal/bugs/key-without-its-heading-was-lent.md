# A key without its first line was lent to workers

- **Found by:** the journal, which listed it as left over.
- **Showed:** a copy of a key in a readable folder, with its comment deleted and its mode opened, could be read by a body.
- **Cause:** a node knew keys only by that comment.
- **Fix:** it also knows them by their fields.
- **Test:** `LentTree.HidesAStoreAndAKeyThatArePutThereLater`.
- **Cost:** none.
- **Left:** a key in any other form, such as in an archive, is hidden only by its mode.
