# A named step was saved again in a copy

- **Showed:** a job's arrays were removed, and copies took their names. The job then ran all its steps again. So it did on an undeleted array, if a step now wrote other blocks, as one that appends to a log does.
- **Cause:** a removal makes a step's name lapse, so only receipts tell that an array holds the step. Copies, tags and arrays restored with `--as` got none. And a save meets only the receipts of the groups that it writes.
- **Fix:** a clone gets its original's receipts in the entry that fixes its instant, and a restore always gives them. The catalog marks copies and undeleted arrays among their former names, which a named step reads anyway.
  Before it saves to such an array, it asks all the array's groups, and is refused if one has its receipt. Steps that the copy doesn't hold run.
- **Test:** `loops/named_step_reruns_on_a_copy`, whose four ways all failed without the fix, and `Clones.ACopyRefusesJustTheNamedStepsThatItHolds`.
- **Cost:** each copy or tag repeats its array's receipts. A named step that writes a copy makes one more round of calls. Neither was timed. Other steps send nothing more.
- **On paper:** skipping the step. Its closure has run on later data, so what it writes now doesn't show which arrays it wrote then.
- **Left:** the mark goes after 16 renames, or is not made if former names have used up their 16 MiB. Only the save's own check then remains.
