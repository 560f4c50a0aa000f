# Records that wait packed, by range, and travel directly

## Problem

On 128 machines the nightly run's lookups and calls took 8.7 s, against 3.1 on 8, and each machine spent twice the processor time on the same bytes.

`bench/parcels/many-nodes` shows the same on one machine: its nodes have a real machine's blocks, but they take no memory. These first profiles are of its forerunner, on a
busy machine of 32 cores, with 800,000 lookups for each node. They give the nanoseconds of processor time for each lookup.

| nodes | all | threads of bodies | workers' loops | nodes | bytes sent |
|---|---|---|---|---|---|
| 8 | 286 | 184 | 86 | 12 | 13 |
| 64 | 632 | 309 | 194 | 112 | 28 |
| 65, with relays | 624 | 316 | 188 | 109 | 39 |
| 128 | 867 | 353 | 240 | 252 | 66 |

**We had suspected the relays, and the cost doubles before they begin.** No function had over 5%. The growth was in what is paid for each run of records, parcel and message:

- **Runs shrank to a few records**, each with a search for its home, a header, an allocation and a place in a tree.
- **Idle threads fed one another a trickle.** A thread with nothing else to do ran each parcel as it came, and then sent every worker a few results. Each few opened a block,
  and counted all its marks, which at 72 nodes was the dearest function (7.7%). In a convoy, the lookups' trickle also comes before the other loops' work.
- **The nodes' share is mostly the bed's.** Link probes and pings are paid for by the second, and 128 nodes on one machine take many. Probes also grow when they wait for a core:
  at 72 nodes, traffic that was neither workers' nor the store's came to 12 to 43 bytes a lookup. A machine whose time is stolen may pay some of that. It has not been measured there.

## Keeping records

| option | verdict |
|---|---|
| divide only by worker, and let the receiver divide when it spills | reasoned only: another unpacking and packing for each spilled record, and whole block numbers on the wire |
| number each worker's blocks, to save those bits | reasoned only: a table that all must agree on, while homes move |
| **one pass by worker and range, straight into the packed streams** | chosen |
| keep parts where they arrived, and copy them when memory is short | 30 TB would have 48 million parts on a machine, and their list 2 GB. So each is copied to its range's page as it comes |
| divide a pile again if it is too large to open | its range is swept several times instead, which needs no code for one very busy block |

A record that comes for a block which a paced sweep has just passed is packed again. Going back for it would read the range's blocks twice.

What failed on the way:

- Pages were first a part of each loop's memory, which in a convoy of four made them 32 KiB. They now go by the worker's, and a loop may use what the others leave.
- The compiler joined the two words that take a record into one vector store, which stalled the next load. That instruction had a quarter of the packing's samples.
- Dealing still grows with the cluster, as its streams leave the cache. On a busy core a lookup and its result took 17 ns to deal among 8 workers, and 32 among 400. With 30 million
  blocks they took 94, and 55 with prefetching. Filing and opening take 14 to 17 at any of those sizes but the last, where they take 31.
- BMI2, and sorters a third the size, gained nothing beyond the noise.

**Among 8 nodes in memory this gains nothing**: 221 ns a lookup against 219, with 7% more bytes, since each record names its block. The study's estimate of 1.2 core-seconds
for each GB was wrong there, because long runs were already cheap.

Beyond memory it saves disk traffic, and no processor time that shows. These are single runs of `./run bench budget four --cycles 2` on a very busy machine, for each GB and cycle.
The store's and the link's bytes moved too, by up to 0.2, which was not explained.

| | spilled and read back, GB | all disk traffic, GB | core-seconds |
|---|---|---|---|
| runs by block | 2.06 | 4.87 | 19.7 |
| ranges | 1.85 | 4.74 | 21.7 |

## Direct links against the grid

In the grid, a relay answered a bundle once all its recipients had it, and a sender's credit came back only for a whole flush. A relay that answered early would mend the first,
but a slow relay would still hold others' records, and a lost one would lose them. So that was not built.

| 72 nodes on nine cores, single runs | ns a lookup | workers' bytes a lookup |
|---|---|---|
| runs by block, through the grid | 677 | 25.9 |
| ranges, directly | 634 | 15.9 |

The rows differ in two changes, and their times by no more than the noise. Direct lanes were kept, for their bytes and because no third machine can hold them up. The commit before theirs has ranges with the grid. A connection holds up to a quarter of a MiB, so a node gives one for each MiB of its memory. A pair that
exchanges little never earns one, and its bundles go through the nodes' grid singly. That is 1,000 messages for a worker where there were 27, and has not been run at that size.

On 128 real machines with `--memory 400M`, threads still spent 9 to 28% of the step waiting for credit or for parcels to arrive, and 30 to 51% for the next plan. A loop in that convoy
had 6 MB of credit, which is 48 KB for each worker. It now has up to 25 MB. That gain is not measured. A slow recipient can still use it all up, as a backlog is not spilled.

## Spacing the rounds

| option | verdict |
|---|---|
| hold results until earlier ones are answered | reasoned only: that allows hundreds of rounds a second |
| pause for a time that grows with the cluster, or with the loop's age | reasoned only: a chain of forty dependent reads would pay it forty times |
| **pause for an eighth of what the busiest worker has left** | chosen. It delays nothing that the loop isn't waiting for anyway, and ends when the work does |

A first draft did not wake the threads for a parcel that had to wait. A resting thread of a convoy could then take the records while its worker counted as idle, so the loop might have ended without them.
Every parcel and every round now counts as new work. This change's gain has not been measured by itself.

## One link rate

Each thread used to estimate the link from its own calls, and took waiting for transfer: 13 MB/s on links of 286. Workers now ask their node, which times echoes anyway.
The cost model's grid of 36 points has not been run since.

A link of 1 Mbit/s was judged after 2.9 s, as its node's reports had to cross it, and calls waited 4.8 s. That is one run. With two peers as witnesses, eight faults on a busy machine were judged after
1.5 to 3.0 s, and the longest waits were 2.6 to 5.4 s. Two of the eight were over the promised 4 s, as was one of three runs of the case, which stays open.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/exchange](../docs/internals/exchange.md).

### The way of a record

- Each record goes to its block's home. For a very popular block, the cost model may name other
  workers that hold copies. An array's block numbers are cut into at most 64 *ranges*, and the thread divides its
  records by worker and range in one pass. Each field keeps only the bits that differ.
- The records for one worker form a *parcel*. Each recipient has its own queue and returns its own credit, so a slow one
  holds up no others until a sender's whole credit waits for it. Messages shrink as the cluster grows, so that one from
  every sender fits a sixteenth of the recipient's memory.
- The receiver copies each range's part, unopened, to a *pile* of pages, which may go to disk.
- Its threads *sweep* the piles. As they near a range they unpack it and sort it by block, and then run all the
  iterations that wait for one block after another (`execute/queue_scan.cpp`). An iteration that needs yet another block
  becomes a record again.

In memory the sweep goes round and round. While any worker has much left to do, the others begin only eight rounds in that
time, or five a second. Otherwise they would run each parcel as it came, and answer it with a tiny one to every worker.
