# An append could be saved after its input was replaced

- **Found by:** reading the code. It was never seen on real nodes.
- **Showed:** in the catalog's own test, an extension's claim did not hold back the removal of an array that its step had read.
- **Cause:** only the input's groups checked the read, and they hear of a replacement a moment after it takes effect.
- **Fix:** the claim lists the arrays that the step has read, in C++ too. They must exist, and their removal or replacement waits until the claim has ended.
- **Tests:** `Claims.NeedTheirInputsToExist` and `Claims.HoldTheirInputsUntilTheyEnd`. The appends of `PythonRivals` now read arrays that rivals replace.
- **Cost:** a field in `Amend`, in the catalog's format 6. A removal can wait up to 3 s for each such claim.
