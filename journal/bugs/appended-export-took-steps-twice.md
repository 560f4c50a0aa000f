# An export that was appended to an array took its steps again

- **Found by:** a review of [the rules for jobs](../five-rules-for-jobs.md).
- **Showed:** a job ran again, with no error, on values that `tarn import --append` or Python's `append` had taken from an export of its array.
- **Cause:** only a new array looked for the export's note.
- **Fix:** the extension carries the note, and the catalog marks the array as it takes effect.
- **Test:** `steps/appended_export_takes_steps_twice`.
- **Cost:** a flag in an amendment, in format 8. After each such append, named steps can't write the array until `tarn accept --resume-steps`.
