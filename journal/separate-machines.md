# The nightly run on separate machines

Each question here is one that namespaces on one machine can't answer, as their links have no tunnels, no round trip of their own and no uneven pairs.

## Question 1

Do [large packets](large-packets.md) give back the 1.7 times that the cap cost, and what then limits the run: links, cores or waiting? Eight machines are the
fewest on which a node's replicas are on a minority of its peers.

Eight virtual machines of four cores, each with one node of two threads and 400 MiB of field (`--lat 2048 --lon 6400`). Their traffic goes through tunnels on
their own cores, and processors differ by up to a factor of two. Four connections to four peers carried 261 to 377 MB/s into each. Lines agreed between all three systems.

| | seconds | sweeps | lookups |
|---|---|---|---|
| 69268e0c | 17.4, 17.7 | 3.8, 3.1 | 8.6, 9.1 |
| 9c2dd48 | 32.5, 31.6 | 5.6, 5.2 | 20.9, 21.1 |
| expert MPI, one run | 31.7 | 3.0 | 6.0, and 5.9 to deal the tiles |

So they do. The links are then the limit for half of each cycle: a node sends 190 to 260 MB/s during the lookups, which the field's save overlaps, and 20 to 150 in
the other phases. Its two threads are about 70% busy. The lookups of a run send 2.0 GB of records, 2.2 of results and 0.64 of copied blocks in all. The cost model
took the links for 12 MB/s, as it measures them behind the save.

## Question 2

Packed records, encoded halos and [several connections for saves](saves-lane.md) have since been built. What do they gain on those eight machines? And does it help to hold a
save back while a worker's own traffic is queued? In namespaces it did not, but their links have no round trip.

Another set of eight, so compare only within this table. Each cluster's first run is on fresh pages. Lines agreed.

| | seconds | lookups |
|---|---|---|
| 3fbf0695 | 14.3, 12.7, 10.7 | 6.3, 6.6, 5.4 |
| holding saves at 2 MB of backlog | 12.6, 10.3, 10.9 | 6.2, 5.3, 5.9 |
| holding them at 0.6 MB, for 100 ms more | 11.3, 12.2, 10.7 | 4.1, 6.9, 4.3 |
| 69268e0c | 16.4, 13.8 | 6.7, 6.8 |
| expert MPI, one run | 32.2 | 4.8 |

Holding gains less than runs differ. Where it shortens the lookups, the next two loops take a second longer.

## Question 3

How much does the run lose from 8 machines to 32, now that its steps are deferred? And are its lines right when a machine really loses power, at four times memory, while
blocks are being uploaded early? One machine can't drop a node's unsynced writes, or give 32 nodes their own cores and links.

One set of 32, with 525e8fdf. Lines agreed with the earlier runs on eight machines, and with MPI's for the one seed that it ran on 32.

| 400 MiB each, in memory | seconds | sweeps | other loops |
|---|---|---|---|
| 8 of them | 13.5, 12.0, 12.1 | 3.2 to 4.7 | 8.1 to 8.4 |
| all 32 | 17.3, 16.7, 17.7 | 4.7 to 5.4 | 11.2 to 11.7 |
| expert MPI on 32, one run | 70.8 | 4.0 | 27.9, and 16.9 to deal the tiles |

Weak scaling is 70%, against a target of 85.

**Beyond memory, 32 machines are far slower than 8.** These have 800 MiB each, `--memory 200M`, and one cycle. Both versions printed the same line on 32.

| | seconds | sweeps | other loops |
|---|---|---|---|
| 8 machines | not noted | 8.3 | about 8 |
| 32 | 105 | 11.6 | 91.7 |
| 32, with 9c2dd48 | 87 | 10.8 | 68.9, of which lookups took 32.0 and patches 30.5 |

In the loops after the sweeps, the 32 workers together often used under half a core, and the disks wrote nothing. So they wait, and we don't yet know for what. The plans expected
the busiest worker to need 3 s. A guess is that a few workers fetch blocks one at a time from peers who must first read them from disk. Several disks were judged slow, at 5 to 15%
of the usual speed, and may have been. This is the next thing to find.

Two runs of four cycles were given up for their length. In one, a machine lost power during the second cycle, which then ended. Nothing checked that line, so the question on power cuts is still open.

## Question 4

What do those 32 machines wait for? Sixteen nodes on one machine, at three times memory, don't: their three scattered loops take 8.6 s in all and fetch next to nothing.
Eight machines don't either, so it takes 32, with a trace of each census. Then the same set can show whether the cure holds, and check the lines after a power cut.

**They waited for one iteration.** A first set took 35 s for the cycle, and for 16 s of it a single worker was busy with a single patch call, which read its 8,192 elements
from another machine one at a time. A miss is priced as if all queued records shared its round trip. But those were waiting for the sweep, which was waiting for this call, so the block never
earned a copy. With round trips of 10 ms that is the 90 s above, and on one machine it is too short to notice. A thread that runs out of work now charges each round trip to the reads that really share it. The
call then fetches 69 elements.

**Then they replayed.** A second set, with that cure, was far more uneven: hosts stole up to 40% of a machine's time, some cores were half as fast as the rest, and links carried 70 to 390 MB/s.
Four cycles took 272 s, and 49 and 52 s in memory. [Most of that was replays](waiting-for-slow-machines.md). In a further run one machine lost power after 22 s, and came back 10 s later. That run
took 220 s, and printed the same four lines.

## Question 5

Does waiting out a slow spell beat replaying, on real links? Eight machines can show it, if one after another is given a slow link for a few seconds.

With steps of 5 s it [hardly does](waiting-for-slow-machines.md).

## Question 6

In both sets of 32, a few machines' cores were about half as fast as the rest throughout, and every loop waited for them. What does it gain to give them less work, and to wait out slow spells,
on such a set? All cores of one machine are alike, and eight machines seldom include such a one.

The next set had no machine that stayed slow, and none was set aside. [Judging cores by their rate lost there](waiting-for-slow-machines.md#slower-cores-a-design-that-lost).
Without it, four cycles at four times memory took 73 s, with the same lines as before. In each stencil and each first sweep, half the machines had finished after 3 s, and the last after 5 to 7.

That set's links carried 155 to 611 MB/s, with a median of 345. With 400 MiB each in memory, expert MPI took 64.4 s, then 9c2dd48 55.5, and then Tarn 15.6. With one machine paused for 2 s, and another's link
held to 250 Mbit/s from 11 s on, Tarn took 28.5. All printed the same lines.

## Question 7

Does a real power cut of several machines, or of all, lose a write that was reported as saved? The hard moments are while blocks are uploaded before their commit, and while groups split.
Killing processes on one machine keeps their unsynced writes, so it can't tell. Eight machines are enough to split the groups of a cluster that was founded on three. The same eight
give the final code, 9c2dd48 and MPI in turn, three times each.

**Nothing was lost.** Beside the nightly run at four times memory, a client wrote single elements and incremented a whole array of 32 MiB, and noted each write that returned. After each cut, every noted element was
there, the array was whole and no older than its last noted loop, and the nightly's lines were those of a calm run.

| power cut | noted elements and loops | the nightly run |
|---|---|---|
| three neighbours of 8 for 8 s, and later two others | 11,646 and 776 | went on by itself, and took 105 s in place of 38 alone |
| all 8, in the sweeps of the third cycle | 4,003 and 320 more | resumed with the four steps that were left |
| all 3, between 0.3 and 0.9 s into a split, with round trips of 0.3 s | 1,654 and 152 | was not running. The split ended after the restart, without beginning again, and a new run was right |
| all 8, twice, after a split, while replicas moved to five new machines | 553 and 39 | resumed, with the same lines |

The first try at a split missed it, as groups split two seconds after `tarn add`, whether or not the new nodes run.

**In turn,** with eed3e004, on eight AMD EPYC machines of four cores with AVX-512, two threads or ranks each, and `--lat 2048 --lon 6400`. Each run is the first on a new cluster, and each column has its own seed. Links carried 192 to 443 MB/s,
and disks wrote 377 to 579 MB/s. All three printed the same lines.

| seconds | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| expert MPI | 38.1 | 30.6 | 35.4 |
| Tarn | 13.2 | 12.2 | 10.0 |
| 9c2dd48 | 32.3 | 24.4 | 25.3 |

By the medians Tarn is 2.9 times as fast as MPI, and 2.1 times as fast as 9c2dd48. Twice that field with `--memory 200M`, which is four times memory, took 38.1 s.

## Question 8

On 32 machines each system has run only once. Does the ratio hold when they run in turn three times, and how much does the same set lose from 8 machines to 32?

**The ratio holds, and the scaling does not.** These are with eed3e004, two threads or ranks on each machine's four cores, and `--lat 4096 --lon 12800`. Links carried 274 to 597 MB/s, except one at 94, and disks wrote
208 to 410 MB/s. All three systems printed the same lines.

| seconds | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| Tarn | 16.1 | 19.7 | 22.7 |
| expert MPI | 81.4 | 64.2 | 73.4 |
| 9c2dd48 | 55.4 | 42.3 | 47.5 |
| Tarn on the first 8, with a quarter of the field | 12.3 | 11.2 | 10.3 |

By the medians Tarn is 3.7 times as fast as MPI, and 2.4 times as fast as 9c2dd48. Weak scaling is 57% on this set, against 70% on that of question 3. The machine with the slow link was not among the first eight.
It was set aside in each run, and in the slowest run a second machine was too, for cores at half speed. Each such judgement replays the running step, which is a large part of a run this short.
As 32 machines miss 85%, we did not go on to 128.

## Question 9

Where do the seconds go that 32 machines take beyond 8? The same 32 run both sizes with a trace of every census and reply, and a sample of each machine's cores and link ten times a second.
They then try, in turn, the settings of connections that the trace suggests. Namespaces on shared cores can't answer, as they have neither 128 cores nor uneven machines.

**Most of it is the wait for a few machines whose cores are full.** With 1a6de313, 8 took 11.8, 11.3 and 11.6 s, and 32 took 16.4, 14.3 and 17.1, which is 70%. Links carried 176 to 614 MB/s, and that alone took 2 to 3 of the four cores.

| for each cycle | on 8 | on 32 | why |
|---|---|---|---|
| the stencil | 0.45 to 0.73 s | 0.74 to 1.5 s | runs are 512² from 32 nodes up, so halos double. In one pass half the machines had ended after 0.6 s, and the last after 1.24 |
| the convoy, beside the field's save | 1.7 to 2.2 s | 2.1 to 2.7 s | the median machine uses 3.1 to 3.2 cores for 1.5 s, and then waits about 0.5 s for two to four others |
| a node that was taken back | | 1.5 s, once in three runs | the next step waited for the save, and then for that node |

A machine sends 2.1 GB in a run, at 250 to 320 MB/s during a convoy. Over the whole run that is about half of its link's rate on 8, and a third on 32. Of a machine's core-seconds on 32, bodies took 10.8, its tunnel 5.0,
the node 4.1, the kernel's workers 3.1, the worker's loop 2.9 and encoding 1.9. No step was replayed. CUBIC in place of BBR gave 18.3, 16.4 and 14.7 s.

## Question 10

Which of these shorten a cycle on 32 machines: longer runs in the layout, routes that are more even or that spare the machines which were last, more censuses, or a convoy that scouts first?
Each gains only where machines are uneven and have their own links. One build has them all as settings, and runs them in turn.

Runs with no setting took 26.0 s early on and 18.1 later, so times say little. One machine was set aside throughout. The table also gives each convoy's last machine over its mean one, for two seeds.

| setting | seconds | last over mean | GiB copied |
|---|---|---|---|
| none | 26.0, 18.1 | 1.46, 1.29 | 1.9, 1.8 |
| runs of 724² | 21.9, 17.7 | 1.35, 1.29 | 2.5, 2.5 |
| runs of 1,024² | 22.9, 17.9 | 1.39, 1.30 | 2.7, 2.9 |
| all members scout first | 21.8, 17.8 | 1.38, 1.28 | 2.2, 1.9 |
| all run their own iterations first | 21.9, 17.2 | 1.44, 1.22 | 1.9, 1.8 |
| more even routes | 18.8, 18.7 | 1.32, 1.25 | 2.3, 1.7 |
| those, and sparing the last machines | 16.9, 22.4 | 1.23, 1.25 | 2.3, 2.0 |
| those, scouting first, and a census every 0.1 s | 16.1, 28.3 | 1.16, 1.34 | 3.3, 3.0 |
| all those, with runs of 1,024² | 17.1, 21.9 | 1.23, 1.34 | 3.9, 4.8 |

Longer runs spend on copies of hot blocks what they save on halos. The trace showed two flaws. A slow machine may scout a later member only near the convoy's end, while all others wait for its records.
And a worker's time for a record can be 16 times too high, probably as a loop's last short timing counts for half.

## Question 11

The speed of that set drifted by more than any setting gained. Do scouting first and sparing the last machines still gain as they were then built, when each run stands beside one without them, five times over?

**No gain was shown, so they were removed.** The commit "Let a convoy scout first, and route less to the machines that were last" has them, and also weighs timings by their length.

| seconds, by seed | 2 | 3 | 4 | 5 | 1 | median convoy after the first |
|---|---|---|---|---|---|---|
| with them | 19.0 | 18.9 | 26.3 | 24.4 | 19.7 | 2.62 |
| without | 18.7 | 22.1 | 21.9 | 29.6 | 25.0 | 2.66 |

Other machines were last in each cycle. Three were set aside at different times, and the convoys don't explain the long runs, so changes of homes probably do. What is left to try is a change of homes
that needs no new workspace, and a stencil whose tiles can move.

## Question 12

What are the release's figures? That same set runs Tarn, 9c2dd48 and MPI in turn, on 8 and on 32. Sixteen of it then show what one slow disk and one slow link cost, which need devices of each machine's own.
