# Named steps go by two kinds of evidence

[A ledger for each job](ledger.md) has since replaced this design.

A step was known by its record, its receipts, its arrays' former names, a mark among those, and in Python an array. Now a record says
that it was saved, and receipts say which values hold it. [The internals](../docs/internals/named-steps.md) have the rules.

These options lost, all on paper.

- **Python's record stays in the catalog, and lists its arrays.** `settle`, backups and restores would each need a second path.
- **Python's `steps/NAME` goes.** Programs remove it to run a step again, and would then have skipped the step in silence. So it
  stays, as one of the arrays in the record.
- **Skip on receipts alone.** They don't show that all of a step's arrays are there, and its function would have to run first.
- **A flag in the catalog for accepted arrays.** Copies, undeletes, replacements and backups would each have to carry it, and
  backups would need a new format. A receipt goes those ways already.
- **Copy receipts from every input of a save.** A mean over years of appends would carry a receipt for each of them.

## What counts as new data

Values lose their steps in a file, unless it is an export that is imported or saved as it is, in an assignment to another array's elements, and in plain NumPy outside a step. So does
a direct read of less than half an array.

## Checking the seeded test

`steps/jobs_survive_drawn_changes` was run with each of these taken out in turn, and failed each time:

- the look for receipts before a save, the check for a parted step, and the refusal after an accepted loss;
- the receipts of a save's inputs, of loaded ones, and of those of another shape, and their absence from a reset array;
- the rules for a scratch array and for an array that was renamed aside;
- a restore's receipts, its marks, and its notes on later marks;
- `settle` for Python's names.

It was run again once restores knew jobs by their badges, with a switch in the library for each of 20 rules. With none switched it passed.

| without | the test |
|---|---|
| the look for receipts; the check for a parted step; the refusal after a loss; the refusal of a replaced array; the receipts of inputs, of loaded ones, or of another shape | gave a wrong count |
| the rules for a scratch array, for one renamed aside, for an undone step, or for a copy in a result's place; a reset's lack of receipts; badges; a restore's receipts, records or marks | was refused where the job must resume |
| traces | passed. `restores_know_jobs_by_what_they_did` fails |
| the freeing of later C++ steps' names | passed. `daily_job_cannot_resume_after_renaming_aside` fails |
| the rule for forgotten names; a record's passing to a replacement | passed, as did the four other cases that were tried. Receipts give the same answers there |
