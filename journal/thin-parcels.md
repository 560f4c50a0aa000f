# Parcels with one record for each block

## Problem

A thread sorts at most 1.4 million records at once, and 30 TB has 30 million blocks. So nearly every record was a run of its own: a header as large as
itself, and a search of the queues on the receiver's event loop, under one lock. Scattered assignments and `+=` were worse, with several allocations for each.

## Options

- Keep batches of short runs unopened, and sort them together before a sweep. A trial took 100 million lookups from 49.6 s to 4.0 and 4.4. But it saved no bytes, and
  did nothing in memory, during a sweep or for the `Outbox`.
- Don't sort at the sender, and send each record with its block's number. On paper that is 1.5 times the bytes, and hides busy blocks from the planner.
- Sort as before, keep long runs, and send the rest as [singles](../docs/internals/exchange.md#the-way-of-a-record). This was chosen. A read takes 10 bytes, where it took 16, and 8 at best.

## What each change gains

`bench/parcels/run 30`, in seconds, well filled and then thin. Runs were on three cores of a heavily loaded machine, and did not alternate, so only the ratios mean much.

| part | the change that it shows | 0.3.0 | now | now, with tests on the same cores |
|---|---|---|---|---|
| reads | singles | 2.3, 7.0 | 2.9, 3.1 | 7.3, 8.1 |
| results | singles | 2.6, 26.2 | 3.3, 5.0 | 8.8, 13.3 |
| `+=` | increments as records | 8.2, 79.5 | 2.8, 3.6 | 4.9, 5.1 |
| assignments | assignments as records | 12.5, 175.5 | 7.1, 8.6 | 37.5, 12.2 |

The aim was 1.3 times, which results miss. Their thin run also opens 225 times as many blocks. An increment takes 14 bytes, against 12 in a long list, or 4 if all its terms are equal.

## What failed

- Increments first shared the iterations' queues. They would then have waited, unmerged, for the loop's end. They now have their own, which threads empty as it fills.
- A loop of scattered `+=` that followed scattered assignments in one step, with tiny blocks and `--memory 24M`, read 31 GB in 27 s without ending, for 0.2 GB of spill.
  The guess was that the earlier lists were applied in the order in which the later writes arrived. Applying them all in order of block still didn't end in 60 s, because
  merging needs a page of every packing in memory, and there were more of those than fitted. With smaller pages for later packings as well, it reads 0.16 GB in 1.9 s.
  Smaller pages were not measured alone.

Singles have since given way to [ranges](records-by-range.md).
