# Checking the upgrade to 0.6.0, and its installations

No check found a lost write or a wrong answer. One found a needless refusal, and one an unclear error. All ran on an overloaded machine, with the code of e9301596 unless they name another.

## What stored files cover

The tests already had stored data of every release, so none was added. `tests/store/release/README.md` says how each was made.

| release | what the tests open |
|---|---|
| 9c78e1f | a whole cluster, clusters in mid-move, and blocks in encoding 2 |
| a653020 | clusters in mid-move, a catalog, and blocks in encoding 3 |
| e267bbe | clusters in mid-move, and one with users and growing arrays |
| 9c2dd48 | a whole cluster, and clusters in mid-move |
| 1938d077 | clusters with steps, tags and backups, and clusters in mid-split |
| 9ccf3457 | clusters with shares, deleted arrays, steps, an import and backups |

## With the programs of 0.5.0

Those files hold no job that was killed in mid-step. So 9ccf3457 was built, and filled a cluster with three users, a quota, a class, a revoked key, four kinds of share, a tag, a copy,
a deleted array and a growing one. It took one backup at rest, and one while five jobs of named steps ran: three in C++, of which one overlapped its saves, and two in Python.
Each step's result depended on the order and number of all before it. A nightly run was started beside them, and after four of its twelve cycles everything was killed.

0.6.0 then opened the folders, and finished the jobs and the nightly. It was killed and restarted, and restored both old backups and a new one into other clusters, where the jobs were
finished again. Values were compared with NumPy's, and the nightly's lines and arrays with an unbroken run of 0.5.0. Each trial made 152 checks. `tarn down` came at once after the programs were killed.

| nodes | how they stopped | result |
|---|---|---|
| 5 | `kill -9` | all right |
| 3 | `tarn down` | one Python job was refused, which failed 15 checks |
| 3 | `kill -9` | all right |
| 5 | `tarn down` | all right |
| 4 | `kill -9` | all right, with ca303393 |
| 3 | `tarn down` | with ca303393, one Python job was refused, and was right once it had been accepted |

**The refusal.** When a Python step replaced an array, 0.5.0 passed the earlier steps' records to the new array as the groups dropped the old one. 0.6.0 finishes such a drop without
passing them on. So if the nodes stopped in between, the job's steps throw, and say that their arrays are gone. After `tarn job accept` the totals are right.

| how 0.5.0 stopped beside running Python jobs | jobs | refused | wrong in the end |
|---|---|---|---|
| programs and nodes killed together | 40 | 1 | 0 |
| programs killed, and `tarn down` 5 s later | 40 | 0 | 0 |
| killed at a breakpoint before the drop | 1 | 1 | 0 |
| the same, and then 0.5.0 ran for 5 s more | 1 | 0 | 0 |

A cure would bring 0.5.0's successions back into the catalog's replicated state, for the sake of one upgrade. The changelog has the wait and the command instead.

## Mixed versions

| mixture | what happens |
|---|---|
| a program, Python or a command of one version, and nodes of the other | It fails within 2 s, and names both versions. |
| an old program that loads the new library | It stops at once, and names both. |
| a new program that loads the old library | The loader stops it for an undefined symbol. |
| one new node beside two old ones | Old programs go on. A new one waits for a majority until `TARN_WAIT`, and was told only that two nodes were "not answering". **Fixed:** from 10 s on, the message names both versions. |
| 0.5.0 on upgraded folders | Its nodes abort, with the reason in their logs. The folders' files change, but 0.6.0 opened them again with the right values. |
| 0.5.0 on a folder with new backups | It refuses those by their format, restores its own, and its prune left them whole. |

## Installations

Each ran in a minimal Debian 12 root from `debootstrap`.

| how | result |
|---|---|
| `./run nightly` | It installed its packages, built and ran. |
| `./run test` | Everything built. Only 151 of the 2,981 tests were run, chosen for the outside tools and packages that they use, and all passed. |
| `./run install`, then moved, with the checkout hidden | An ordinary user ran the nightly, the tutorial and a Dask computation. |
| the `.deb`, in a second root | The same. The nightly and `tarn c++` needed only the package's dependencies. |
| `pip install git+file://...` | The same, from a build with no cache. |

The first root was given the C library from before its latest security update, so that `./run` could use a compiler cache. The second had the latest. PyPI was out of reach, so `pip` ran with
`--no-build-isolation` and Debian's packages.

## The counting job

`steps/jobs_survive_drawn_changes` passed each of the seeds 95 to 200, at the first try.
