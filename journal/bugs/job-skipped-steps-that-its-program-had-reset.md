# A job skipped steps whose results its own program had just overwritten

- **Found by:** an independent model tester.
- **Showed:** a program set its first values outside any named step. Run again, it set them again, skipped its saved days, and went on from the first values with no error.
- **Cause:** the catalog sees names, and no writes.
- **Fix:** a program notes the arrays that it overwrites whole without having read them, and tells of them as it asks about a step. The skip is refused if the job's steps carry on from that array, or wrote nothing else.
  [The options, and what stays](../what-a-ledger-cannot-know.md#an-array-that-is-overwritten-in-place).
- **Test:** `steps/job_is_skipped_after_its_program_resets_it`.
- **Cost:** a flag for each listed name, in format 8, and a look-up for each array that a save uses. A program that means to reload its job's state must call `accept_job`.
