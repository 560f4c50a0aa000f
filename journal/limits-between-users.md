# The limits that remain between users

[users.md](../docs/operate/users.md#limits) and [confinement.md](../docs/operate/confinement.md#limits) list ways in which one user could harm another. Four are mended:
[old versions that pushed out deleted arrays](bugs/scratch-saves-purged-anothers-arrays.md), [command lines](bugs/worker-read-command-lines.md),
[Python tasks' uncounted memory and files](bugs/task-passed-its-workers-limits.md) and [keys without a heading](bugs/key-without-its-heading-was-lent.md). These remain.

## Tried, and dropped

Each wall was tried on Debian's Python under a filter or limit of its own, and not in a worker. `users/worker_passes_its_walls` shows all four limits, and is expected to fail.

| limit | what was tried | what happened |
|---|---|---|
| memory between two checks | `RLIMIT_DATA` of 64 MiB | A shared mapping of 256 MiB was filled all the same, and the eighth idle thread could not start, as stacks count in full |
| pages hidden in shared mappings | refusing anonymous shared mappings | `mmap.mmap(-1, n)` fails, which a task may call today |
| locks on readable files | refusing `flock` and `F_SETLK`. A filter can't see which file is meant | SQLite can't make a table in a file of its own |
| any path's size | refusing `stat` by path, which Landlock doesn't govern | Python doesn't start |

Control groups would bound memory, threads and processor time exactly, and a mount namespace would hide paths. A node needs neither root nor
[namespaces](worker-confinement.md), so it has neither. Processor time is shared by [paces and priorities](../docs/operate/classes.md), and `tarn cancel` ends a program.

**A client that bypasses the library could exceed its quota.** Two checks were built into the nodes' gate,
and run on three nodes with two users. Each refused a program that is right.

| what was tried | what happened |
|---|---|
| refusing a block beyond its array's layout | A user's `append` failed. It [writes the new blocks](../docs/internals/layout.md#extending-an-array) before the catalog hears of the new length |
| holding a call's uploads to its user's quota | A user with 1 MiB could not write another's shared array of 16 MiB. An upload names no array, so it can't be charged to the owner |

A third design was built in 823bba32, and taken out again. Leaders refused blocks beyond an array's end at the commit, and each node measured a user's bytes, and
gave credit for up to four times what they may write. It stopped five ways of flooding a node. But eight honest programs that overwrote one array at a full quota
then waited for each other's credit, and in one of about five runs on a busy machine a step failed with "has far more on a node than their quota". The cause
was not looked for. The likely one is that honest unsaved bytes have no bound: each of up to 192 programs may hold a whole version.

So the design that stands refuses nothing that an honest program could send, and makes nothing wait.

- **Saved bytes are checked at the commit,** against the array's layout: the block's number, and under a quota its group and its size.
- **A flood is judged only when deleted arrays are about to go.** Each short disk reports its bytes by array, and its unsaved bytes by user. If what
  lies beyond four times their allowances takes an eighth of the disk, which is the margin of "nearly full", that disk is ignored. A wrong verdict can only
  make a write on a full disk fail where a discard would have saved it.

Such a client can still fill a disk: by unsaved uploads, by a blob that it uploads only after the commit, by filling the padding of blocks at an array's edge, or under a
claim to extend that it then withdraws. The second rule counts all of those, but only the first has a test (`cli.Quota/FloodTest`). Staged patches, which lie in the log, are not counted.
A loop that spills can still cost others their deleted arrays. Nobody can touch their live ones.

## Only reasoned about

**A reader delays a write by up to 5 s.** Without that lock, a writer could starve every reader.

**Names are seen by all.** Arrays share one set of names, so a refusal shows that one is taken. Sharing needs users' names. Metrics are off unless the operator gives an address.

**An export's draft can be written by an account that learns its secret name.** The nodes and the command may have different accounts, and no group in common.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/catalog](../docs/internals/catalog.md) and [operate/users](../docs/operate/users.md).

### Users and rights

The catalog counts quotas by arrays' descriptions. So a group's leader refuses to commit a block beyond its array, and for a user with a quota,
one that is too large or belongs to another group (`lengths.hpp`). Uploads name no array, and are never refused. But a full disk costs
nobody a deleted array if an eighth of it holds what no quota allows (`purger.cpp`).

### Quotas

Names and attributes count too, and a block counts as at least 4 KiB, but each user's first 1 MiB of these extras is
free. If you take large coordinates from another user's array, as with `like=`, they count toward your quota only after
that user's last array with them is gone.

Two resources have fixed limits instead. Once three quarters of one is in use, a user who already holds more than
remains free is refused, so nobody can take it all.

| resource | in all | for one user | for the operator |
|---|---|---|---|
| busy programs on one node | 256, and 16 more in the reserved class | 192 | 192, or all on a one-user cluster |
| arrays' names and attributes | 256 MiB | 192 MiB | all |

## Since 0.6.0

Quotas now bound [unsaved bytes](unsaved-bytes.md), and a node that can't open files for users' workers refuses to start them.
The other limits were looked at again, with no new trial.

- `program_threads` and `program_memory` bound a process on its user's own account. Only the operating system can enforce that.
- A worker that reads a backup where the node can't open files is the operator's, on a one-user cluster. Its program is unconfined and holds the operator's key.
- A limit on a file's size would stop one large file between two checks, but not many, and would fail sparse files that are right today.
