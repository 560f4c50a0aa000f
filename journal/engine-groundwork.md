# Groundwork for the engine

## Problem

A review of 0.5.0 found that the path of a loop repeats mechanisms, though not lines. Four things said where work is, and
[streams](streams.md) had a protocol of their own. Every plan for uneven or failing machines had to work with all of them.

## Streams are deleted

With streams off, `shallow_water` went from 9.1 s to 7.8, and `cg` from 3.1 to 3.4. Those are medians of three runs in turn, with four
nodes on one core of a busy machine, where differences under 15% are noise. The nightly run streamed nothing. Streams had caused
[the worst bug of 0.4.0](bugs/block-taken-for-overwritten.md).

With them went proofs, patterns, a worker's second way to begin a launch, and the deferral that every plain step had only in order to send
a stream of one: about 950 lines. Their scenarios stay, as tests of planned loops in steps, since they check what users are promised.

## One table of homes

The snapshot had a home for each of its groups, and a list of guests. Each loop carried its own runners and guests, the caller kept a
list for all groups, and every launch carried all of a workspace's stand-ins. `HomeTable` replaces these, and the placer's own result too.

**What it covers.** A loop may start iterations in groups that its snapshot lacks, which is why it had runners of its own.

| option | verdict |
|---|---|
| A table of the snapshot's groups, which grows as loops need more | Two workers could then hold different tables of one epoch. Not built. |
| A table of all groups, apart from the snapshot's log indices | Chosen. It costs a number for each group in a workspace's first launch, even a single call's, and nothing in later ones. A worker can also read a group that it is not home to. |

**Which requests are stale.** A stand-in changes the table in the middle of a launch, and workers hear of it at different times.

| option | verdict |
|---|---|
| Refuse any request of another epoch than the worker's | Each stand-in would make sound workers refuse each other, and so cause the replay that it is there to avoid. Not built. |
| Refuse a request only if this worker has lost slices since | It is the least that is safe. But only a silent worker loses slices today, and it never hears of that, so the rule would never be used. Not built. |
| Refuse those of an epoch before the one in which the latest launch began | Chosen. It is all that homes need in order to move between launches. |

The chosen rule may refuse a save that was addressed before a stand-in was named, and that arrives only after the next launch. The step is then replayed.

Whoever moves homes between launches should know two things. A workspace keeps every table that it has had, as threads read them without a lock.
And nothing yet moves a slice's writes, so only slices that have none may move.

## The interfaces

`BlockSource` has two forms, the snapshot's version and a home's. Its call is virtual, but comes once for a block, beside a lock and a hash lookup.
Bodies read elements through their threads' tables, as before. The review wanted it never to block. It still may, as `Reads::fetch_alone` and serial loops wait in place.

`SliceWrites` is a plain class, since it has one form. It is the only way to write to a workspace, so a try that must keep its writes apart has one place to change.
The review's export and import have no caller yet, and are left out.

## Checks

Writes change hands in four places, and each now checks what it relies on:

| from and to | check |
|---|---|
| a body, to a block's draft | The block is at home on this worker. |
| a launch, to a block's pending writes | No later launch has seen the block, or written it. |
| pending writes, to a save | All of the step's have been applied, all earlier steps' have been taken, and the block is at home here. |
| a save, to the caller | Each staged group is one that the step is known to have written, and steps end in order. |

The first plan checked the home of every write as it arrived. That is wrong: a sender may hear of a stand-in before the stand-in does. So the save checks those.

## Splits and names

Messages and their handlers have a file for each kind. `Outcome` and `Launch` were split into base classes rather than members, so that `outcome.read` and `launch.give_up()`
stay as they are wherever they are used. The price is that a designated initialiser can't name a base's field. The splits add lines, as each file has its own head.

About 30 types shared a name with another, and were renamed. The nested `Reply` and `Kind` share theirs on purpose. No test keeps names apart.

## Fetching

`FetchHalos` was `FetchParts` for several arrays, and is merged into it. `FetchHalo` is `FetchBlock` under another number, by which nodes count halos' bytes apart.
`Gather` uses another lane, and `ReadBoxes` needs no launch. So five messages remain, and the five classes that hold blocks are as they were.

## Cost

The nightly run of 1280 by 2560, with two cycles, on three nodes of one thread each. It had three cores of a busy machine, with its disks in memory, and ran in turn with 0.5.0.
All runs printed the same lines. The difference is within the noise.

| | seconds | median |
|---|---|---|
| 0.5.0 | 13.1, 10.9, 9.5, 10.5, 8.8 | 10.5 |
| with this work | 12.3, 11.8, 8.8, 9.6, 9.6 | 9.6 |

Later, 0.5.0 ran in turn with 0d5305bf, which also has the work on slow spells, ledgers and confinement, on an idle machine of 32 cores.
That was `./run bench nightly medium tarn`, on 16 nodes. The first comparison looked like a loss, but its seeds differed, and it had few runs. The second shows none.

| `seconds=` | 0.5.0: median (range) | later: median (range) |
|---|---|---|
| 4 rounds of 2 runs, each with a new seed (119a2e57, which used 9% more processor time) | 2.81 (2.34 to 3.17) | 3.35 (2.54 to 3.72) |
| 6 rounds of 5 runs, all with seed 4242: the median of the rounds' medians, and the range of the 30 runs | 3.17 (2.93 to 3.46) | 3.12 (2.83 to 3.36) |

The smallest loops have lost up to a tenth, or 0.04 to 0.2 ms each. These are milliseconds from `./run bench kernels`, as medians (and ranges) of the same six rounds.

| case | nodes | 0.5.0 | 0d5305bf | without its check of libraries |
|---|---|---|---|---|
| `tiny-read` | 1 | 0.63 (0.53 to 0.72) | 0.69 (0.60 to 0.86) | 0.60 (0.51 to 0.70) |
| `tiny-read` | 16 | 1.89 (1.67 to 2.34) | 2.07 (1.98 to 2.29) | 1.92 (1.73 to 2.07) |
| `tiny-step` | 1 | 0.39 (0.31 to 0.40) | 0.43 (0.36 to 0.46) | 0.36 (0.33 to 0.44) |
| `tiny-step` | 16 | 1.04 (0.85 to 1.21) | 1.11 (1.09 to 1.24) | 1.01 (0.92 to 1.13) |
| `tiny-saved` | 1 | 1.91 (1.66 to 2.11) | 1.92 (1.73 to 2.06) | 1.81 (1.66 to 2.09) |
| `tiny-saved` | 16 | 10.9 (9.7 to 12.2) | 10.6 (9.9 to 11.6) | 10.7 (9.6 to 11.0) |

The ranges overlap, and the last column always ran after the one before it. But the likely cause is `exit_if_libraries_changed`, which calls `stat` for each library
before each answer of a worker. It stays, as a check made less often would let an overwritten library give an answer. It now asks through descriptors that are held open, which takes 0.6 µs
for a library instead of 1.9, and looks at the path only if the file has changed at all. inotify was rejected, as it misses another machine's writes to a shared disk.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md).

### Homes

A workspace has one `HomeTable` at a time, which covers all of the cluster's groups. A worker is sent it with the snapshot,
in its first launch and again once the epoch has risen. A loop's iterations start at the homes of their slices, so a
launch names no workers for them. A serial loop that one worker runs is cut as if the table had only that one.

Every request names the epoch by which it was addressed. A stand-in raises the epoch in the middle of a
launch, and workers hear of that at different times. So the old epoch's requests are served until the next launch begins.

### Reads

A worker reads its own blocks from a `BlockSource`. `StoredBlocks` is the snapshot's version, which any worker can read.
`HomeBlocks` is a home's, with the writes of all launches before a given one.

### Workspaces

Workers keep decoded blocks between workspaces, so a loop that reads what the last one saved decodes nothing.
