# Appenders, editors and readers of coordinates starved each other

- **Showed:** a slow program's `open`, `tarn set --coordinate` or extension never got through beside a ceaseless writer.
- **Found by:** reading the fix for large coordinates.
- **Cause:** each started again, or threw `Conflict`, whenever the coordinates had been replaced.
- **Fix:** [pauses](../pauses.md). A reader also keeps the coordinates by an empty pending array, so its read may take any time. An extension makes its
  change again on top of an edit, unless that changed its dimensions or a coordinate along its axis.
- **Tests:** `files/ceaseless_writers_starve_nobody`, and `store.Extensions.APauseHoldsOthersEditsBackForAMoment`.
- **Cost:** a new request, and a field in `Amend`. A reader can hold up each extension for 3 s. A rewrite that takes longer needed [another fix](slow-rewriter-starved.md).
- **Tried:** nothing else.
