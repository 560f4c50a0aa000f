# A function of a renamed array replaced its successor

- **Showed:** a colleague's new `tas` was overwritten by a function of the old one.
- **Found by:** an independent model tester.
- **Cause:** a handle follows its array to a new name, and only that array's ID was compared.
- **Fix:** a save conflicts if it reads an array that was opened under a name which it replaces, and no longer has that.
- **Tests:** `xarray/replacement_overwrites_a_renamed_arrays_successor`.
- **Cost:** none.
