# A parent that had gone back took writes before it retired again

- **Found by:** a reading of the code, and then shown with simulated nodes.
- **Showed:** after an accepted loss, a retired group acknowledged a write to a new array, which no later read would find. It takes a program whose map is
  from before the split, in the seconds before the catalog's next round.
- **Cause:** the group began again as one that had never split, and served until the catalog noticed that.
- **Fix:** the list of doubts, which such a group must log before it serves, also says whether its split has been recorded. It then refuses what a retired group does.
- **Cost:** a field in format 6.
- **Option that lost:** retiring in that entry would drop the commits that are still prepared there, which a child that begins from this parent needs.
- **Tests:** `store.Splitting.AParentThatBeginsAgainTakesNoWriteOfACallerWithAnOldMap`.
