# A ledger for each job

## The problem

Up to 0.5.0 a step's name lapsed with its arrays. Tarn then had to guess whether new arrays held the old values, and it followed values with receipts in every
group, lineages in Python, notes in exports, marks, badges, traces and the arrays' former names. A round of fixes gave each guess one more guard, and nine
ways to repeat or misorder steps were still open. A seeded test of a counting job was wrong on seed 29. Each Python step also copied all earlier
receipts, so nodes of 256 MiB held 1,091 MiB after 3,000 steps.

No design can tell whether values that went through NumPy or a file hold a step. So a name now never lapses by itself, values carry nothing, and
where Tarn can't be sure it refuses and names a command. [The internals](../docs/internals/named-steps.md) give the rules.

## Where the ledger lives

| option | for | against |
|---|---|---|
| A hidden array for each job, written in the step's commit. This was the first plan | Transactions, backups and doubts cover it with no code | Steps of one job conflict unless it is a hash table of blind writes. Names with no slash make an array each, and the catalog finds an array by ID in linear time. The check of names is not atomic with a rename. Python's steps commit in the catalog, and can't write an array at the same moment |
| Records stay in the groups, and the catalog lists only a job's arrays | The commit is unchanged | Two places go back separately in a loss, and a backup needs receipts to find its instant |
| **The catalog holds it, and decides the commit** | One log entry checks the names and adds the step, for both languages. Entries merge by themselves | A named step needs the catalog, as it already did. It has one more round trip, and never commits in a single entry |

Only the last was built. The others failed on paper. It needed two things that the groups had for free:

- A group that is down for over a day may still have a step prepared. The groups presumed that a forgotten edit had committed, which was harmless while edits wrote
  no blocks. The catalog now ages its records only while every group serves, and a forgotten call counts as aborted.
- A backup holds edits back, and its snapshot waits for prepared writes. Holding the decision back would stop both. So the pause holds a step just before it prepares.

## The gaps in the first design

- **Starting afresh by removing arrays** would have become a silent skip. A job whose arrays are all gone throws. `accept` lifts that for a job that uses its only array up.
- **Python's replacements.** A step updates its own job's entry. But steps with no slash are a job each, so day 1 would make day 0 throw. Such a step passes the
  array on if it replaces it by a formula of it, which is a write in place. One shared link keeps the cost constant. To pass on any array that it had read was wrong:
  a step that archived an array and reset it made the others skip. Jobs with a slash never follow that link: another job's reset must stop them.
- **A lost ledger.** If the catalog goes back to before a job's first step, nothing is left to be suspect. So every array that was in doubt refuses named steps until its owner says otherwise.
- **Renamed results.** With only the names that steps wrote, a job that renames its result was skipped beside whatever later took that name. A rename now lists the new
  name too. A newer result may take an older one's name, and not the reverse.
- **Part of a job.** The first design gave arrays that were not restored a void entry, which is met by an unused name. A daily job then skipped the days that were missing. Such a job is now suspect.
- **Later names.** A ledger that is taken back keeps the names that only later steps wrote. At first no array matched them, and a C++ job that creates an array a day was refused
  on each later day. An array that is created holds no steps, so it now frees the name.
- **Forgotten jobs.** A restore brought back the ledger of a job that had been forgotten in order to run on other arrays, which then skipped its steps. Once a user has forgotten any
  job, a ledger that comes unasked is suspect.
- **Cost.** A job of 40,000 daily arrays can't check them all at each step. It checks the names given since its last check, and remembers one array that exists.
- **Settling.** A count of denials can repeat after a rollback, as an old test showed. Each denial now draws a token.
- **Old steps** are converted once, by the catalog's leader, and not looked up at each step. Backups then hold only ledgers, and `forget` needs no tombstone. A step that
  is not in place is stranded by itself, as a nightly run with a slash in its prefix shares a job with all earlier nights.

The groups' old code for names stays, without its queries. A receipt could refuse a commit, so an old log replayed without receipts would apply writes that were refused.

## The model

`tests/bugs/steps/model_of_the_ledger.py` has a job of three steps on two arrays, in place and by replacement. It starts from each point of a run, with a backup from each
earlier one, and tries every order of four more operations: runs, crashes between prepare and decision, removals, renames, copies, files, losses of a write or of the ledger,
backups, restores and a new cluster. None of 130,773 states is wrong, and it fails without each of seven rules. It lacks the names that renames add, and steps with no slash.
It can't show the need for two rules, that a restore makes a job in use suspect, and one that is restored in part. The seeded test does.

## Measured

On a machine that was busy with other work:

| what | result |
|---|---|
| nodes' memory after 1,500 Python steps | 42 MiB, where it was 304 |
| the catalog's processor time for a step, over the first 2,000 and after 40,000 | 13 and 10 µs with a slash, 12 and 15 with none, and 35 and 28 with a new array each. Whole steps were timed only up to 8,000 |
| stored ledgers, for 42,000 steps | 14 bytes a step with a slash, and 112 with none |
| a nightly run that 0.5.0 saved 5 of 16 steps of | ran the other 11 and printed the same lines, after an upgrade and after a restore by prefix |

The seeded test of a counting job fails without each of eleven rules: IDs, all gone, suspicion after a loss, unaccounted arrays, bringing a ledger, a ledger in use, one restored in part,
taking one back, keeping its later names, following renames, and succession. It needed three new kinds of change for that, as the other rules hid a missing check of IDs, of renames or of a ledger in use.

## What is lost

- An export that is imported into another cluster is new data there.
- A program that makes an array of its job anew outside a step must call `accept_job`.
- A job that 0.5.0 restored or started afresh may have old later steps that are stranded. To accept it would skip them, and to forget it would repeat the others. So
  `tarn job forget` also takes the name of a stranded step.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/named-steps](../docs/internals/named-steps.md).

### Saving a step

The question and the decision both refuse the step if:

1. a listed name gives an array with another ID;
2. no listed array exists, under any name;
3. the job is *suspect*, after a loss or a restore;
4. it writes an *unaccounted* array. That is one that has been in doubt, and so may hold steps of a ledger that the catalog lost,
   or that holds steps of an earlier release which have no record.

A saved step is skipped only if no *needed* array that it may have written is gone. Each name has the span of steps that wrote its array, or one that
this has replaced. A rename passes the need on, and `remove_intermediate` or `accept` ends it.

A check looks only at the names that were given since the job's last one. A job that has written nothing lists the arrays that its
program had open, and checks them only to skip a step. Steps without a slash have a ledger each. So if one replaces an array by a formula of it,
their ledgers follow the successor.

`settle` gives a name a new token, and a step is saved only with the token that it began with. The catalog ages its records of calls only while
every group serves, so a prepared step always finds its outcome.

### Restoring

| the job | its ledger |
|---|---|
| is named by `--job`, or the whole backup is restored | becomes the backup's, with the new IDs. Names that only later steps wrote stay listed, and match only an array that is restored or created under them. |
| wrote a restored array or name, and has no ledger | is brought from the backup. With `--as`, or if its user has ever forgotten a job here, it is suspect. |
| wrote a restored array or name, and has a ledger | becomes suspect, unless `--as` is given. |

### Steps of earlier releases

Up to 0.5.0 the data groups recorded steps. After an upgrade, the catalog's leader reads those records once and makes ledgers of them
(`old_steps.cpp`), and named steps wait for that. A restore does the same with an old backup. A step whose arrays are not all in place is *stranded*, and
throws. `tarn job forget JOB/STEP` forgets only such a step. Release 0.4.0 kept no list of a Python step's results, so any restore of that user's arrays makes its job suspect. The same holds for a job that was accepted with no array left.

The groups keep their old rules in order to replay old logs. They now record only the names of extensions.

### Steps without a slash, and settling

These add to [reference/steps](../docs/reference/steps.md).

- A job may give a newer result the name of an older. `tarn job accept --prefix day-` accepts many jobs at once. A user's limit on
  steps is lower if others have many too.
- If a named `step_async` is skipped because another program saved the name first, the steps that built on it throw `Conflict`,
  unless their names have been saved too.
