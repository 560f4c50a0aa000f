# The owner of shared coordinates could change another user's tag

- **Found by:** an independent test of copies and splits.
- **Showed:** Bob copied and tagged Ann's series. She opened her array under `.coordinates/` and wrote to it, and the times of his private copy and tag changed.
- **Cause:** a copy takes only the name of large coordinates. That they never change was a habit of the library, which nothing enforced.
- **Fix:** the catalog has their groups freeze them before any array may name them, or is restored or accepted with them (`catalog::Freezer`). It refuses to extend or relabel them, or to
  give their kind of name to another array. Each new leader freezes those that earlier releases stored. In the moment before that, no user has the right to write coordinates that are in use,
  and the library opens them for nobody.
- **Test:** `bugs.users.owner_relabels_anothers_tag`, and `SharedCoordinates.*` for clients that bypass the library.
- **Cost:** a save, append or relabelling with new large coordinates takes one more log entry in their groups, which must serve. The catalog's edits have a new flag, so that older logs replay as they did.
- **On paper:** rights alone are not enough, as nodes cache an owner's and don't check the operator's. Cloning the coordinates with each copy would miss `like=`, and the copies that exist.
