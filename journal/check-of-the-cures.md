# An independent check of the cures

Somebody who wrote none of the code recorded what callers sent and got while nodes failed, and checked the records against
the promises (`tests/promises.md`). No run showed a wrong answer or a lost write. One broke a limit on waiting.

## The runs

All had five cores of a busy machine, and every planted lie was caught. The standard pass has seven clusters and 420 s of faults. The others add
Python's saves, copies, backups, Dask, splits and flurries of small faults.

| commit | what had changed | run | seed | faults | calls | result |
|---|---|---|---|---|---|---|
| 5ebc6449 | the table of homes, no streams, no seals | standard | 71031 | 62 | 53,114 | **D2 and D72 broken** |
| d2834b65 | the ledger | the others, 200 s | 71032 | 113 | 29,193 | all hold |
| 3295b0f1 | slow spells | standard | 71033 | 70 | 77,014 | all hold |
| 3295b0f1 | | the others, and one of spells alone, 180 s | 71034 | 84 | 34,073 | all hold |

The last three also drew spells of 0.3 to 3 s, in which a link, a disk or a machine's cores were slow. They ask `settle` for the newest saved name of a
Python job, where the check used to read its `steps/` arrays. No run has the quotas of 823bba32.

## The wait that was too long

Five overlapped steps waited 17 to 28 s, against a limit of 15, beside a slow link. Seven nodes shared the five cores, which were 3% idle. That cluster was
then run again with the same seed, to compare with 0.5.0:

| how | 0.5.0: longest wait, calls | the new code |
|---|---|---|
| in turn, 7 nodes, two slow links (5ebc6449) | 4.6 s, 8,094 | 8.7 s, 3,762 |
| both at once on the same cores, 4 nodes, no faults, another seed (3295b0f1) | 3,131 calls | 3,132 calls |
| both at once, 5 nodes, a slow link and then a kill (3295b0f1) | 13.8 s, 3,120 | 12.5 s, 2,425 |

The first row looked like a slowdown. But reads of single elements, which don't use the engine, were as much slower, and side by side the waits are alike. So
starved cores are the likely cause. That is not proved: each row is one pair, and both with a slow link have fewer calls. Later runs came within half a second
of the limit twice, beside a slow link and in a split.

## Other instances

- **Folds.** Of some 75 running totals, products and long sums, two broke the manual's word. A long `std` of equal values near 1e200 was infinite where
  NumPy's is 0, which 86664f8b cures. `cumsum(dtype="f4")` adds in float64, as the manual now says. Running totals were also right in 64M, and while workers were killed.
- **Folders and backups of 0.5.0** open whole, with their shares, tags and deleted arrays. Shares ended or stayed as asked in six ways of adopting.
- **Clocks.** With 40 s to keep them and a leap of nine days, deleted arrays went after 66 and 76 s, each with a line in the log. One that was removed while the
  clocks were ten years ahead stays until that date, or until its room is needed.
- **Quotas.** A user near their quota met no refusal in overwriting from 12 threads, replacing, undeleting, appending or writing last blocks.

## Tests that were changed

Those of the engine, the store and slow spells are as strict as before, or went with their mechanism. These ask less, as the design now does:

- Cases of Dask's imports and generators, of a global as an argument, and of removed scratch arrays accept a refusal that names its cure.
- `added_nodes_serve_beside_rolled_back_founders` and `exact_loop_raises_inexact` now test what the manual says, and not a cure.
- Many cases of named steps now give their steps a job, or call `accept_job`. Thirteen were run in their old form, with no slash in the names. None passed, and each
  stopped at a refusal or at a `steps/` array that no longer exists. None saved a step twice or skipped one.
