# A user could end another's records in the catalog

- **Found by:** a review.
- **Showed:** a call with another user's session ID, which a named step's stamp shows, made that user's edits fail as expired, and lost their outcomes.
- **Cause:** the catalog kept sessions by their ID alone, unlike the groups.
- **Fix:** it keeps them by ID and user.
- **Test:** `catalog.CatalogState.AnotherUsersCallInASessionEndsNoneOfItsRecords`.
- **Cost:** the table has a new form in format 8.
