# An export had the length from before an extension, and other arrays from after it

- **Showed:** `files/export_beside_append_is_torn`: a running total counted a day that the file lacked.
- **Found by:** a tester (model) of the fix for extensions.
- **Cause:** lengths come from the catalog and values from a snapshot, which was taken later. It also moved on whenever the program opened an array.
- **Fix:** the export looks its arrays up before and after its snapshot, and starts again under a [pause](../pauses.md) if they differ.
  `library::Instant` has handles of its own, so nothing that the program does moves it. It counts every block as read, so after a fault
  only a snapshot with the same values can replace it. Inside a step it must use the step's snapshot, so it fails if an array has another
  length than the step knows, or changes meanwhile (`files/export_in_a_step_is_torn`).
- **Tests:** the case, which now also fails if the export does, and `files/ceaseless_writers_starve_nobody`.
- **Cost:** one more look-up for each array. An export that loses its snapshot fails if any of its blocks has changed, and not only one that it had read.
- **Tried:** nothing else. Locks on the blocks would not cover a new day's groups, or edits of attributes.
