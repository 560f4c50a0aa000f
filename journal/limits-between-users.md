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

**A client that bypasses the library could exceed its quota without bound.** Two checks were first built into the nodes' gate,
and run on three nodes with two users. Each refused a program that is right.

| what was tried | what happened |
|---|---|
| refusing a block beyond its array's layout | A user's `append` failed. It [writes the new blocks](../docs/internals/layout.md#extending-an-array) before the catalog hears of the new length |
| holding a call's uploads to its user's quota | A user with 1 MiB could not write another's shared array of 16 MiB. An upload names no array, so it can't be charged to the owner |

The first is now made at the commit, which comes after the claim. But checking descriptions never ends. By the code, a client could also send oversized blobs,
fill a block's padding, write a block in every group, commit under a claim that then lapses, or never commit. So each node measures the bytes instead, and allows four times what
the user may write. `store.Floods` tries five ways, and each is stopped near that.

| option that lost | why |
|---|---|
| counting blobs by who wrote them | They outlast a share, and the nodes themselves write those that come of patches |
| refusing commits too while a measurement is awaited | A commit is not tried again, so a program within its quota failed |
| one limit for all of a user's calls | By reasoning, many saves at once would each stop halfway. The call that has sent most now has a limit of its own |
| a sum over the cluster | It needs every node's measurement for each grant of credit. Within its quota, a client can already put all its bytes on three disks, and one full disk discards deleted arrays |

So the bound is for each node, and a large cluster can hold many quotas of such a client's bytes. Receipts, locks and sessions are not measured. A loop that spills can still fill a disk, and so cost
others their deleted arrays.

## Only reasoned about

**A reader delays a write by up to 5 s.** Without that lock, a writer could starve every reader.

**Names are seen by all.** Arrays share one set of names, so a refusal shows that one is taken. Sharing needs users' names. Metrics are off unless the operator gives an address.

**An export's draft can be written by an account that learns its secret name.** The nodes and the command may have different accounts, and no group in common.
