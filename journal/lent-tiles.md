# Lending a stencil's tiles

## The problem

On 128 rented machines, half ended a stencil after 8 or 9 s and the last after 16 to 19. [Lots](lots.md) removed that tail, and tripled the median.
The machines' own samples showed what the last ones had waited for.

- **They were starved throughout,** with 50 to 65% of their time stolen, and used the same 26 core-seconds as the median machine. We had thought that they changed every few seconds.
  Bodies were 3 of those seconds. Most of the rest was tunnels, and about 10 were for others' replicas.
- **Their neighbours stood still.** Tiles began strictly in order, so one late halo stopped a worker. Three swept nothing from their third second to their ninth.
- Each machine had 25 regions of 512 by 512, whose halos were 30% of its bytes. Half of those came from machines whose groups it stores.

## The options

| option | verdict |
|---|---|
| Run the tail as lots, dealt by the caller, with the last ones run twice | Reasoned only. Each deal waits for the caller, and a private workspace has no halos. A second try gains nothing at homes, as the step needs every worker anyway. |
| Any idle worker borrows | Reasoned only. It must read from the two sound replicas and upload through them, and their links are the limit. |
| **The two other replicas borrow, all along the pass** | Chosen. They read their own disks. As they take a laggard's tiles first, their own are left for the next two, and work passes round the ring. |
| Lend a dense loop's blocks too | Not built. The fill takes 0.6 s at its home, and uploading it takes 6. Its tail stays, at 1 to 2 s. |

A loan is the shortest run of tiles that covers whole blocks, which is 24 MB in the nightly run. It is handed over and never repeated, so errors and output are as at a home.

## On rented machines

These are single runs with 1,600 MiB a machine and `--memory 400M`. Each line gives seconds until half, 90% and all had ended. The first stencil's input is only in its homes' spill files, and the second's is in the store.

| machines | build | first stencil | second |
|---|---|---|---|
| 64, with 12% stolen | before | 8.3, 14.3, 21.5 | 13.1, 18.1, 26.6 |
| the same | before, but starved nodes put off their third copies | 9.2, 12.4, 22.4 | 9.6, 15.3, 22.3 |
| the same | loans, halos from the worker's own replica, and late tiles passed over | 12.1, 15.1, 18.6 | 10.8, 16.6, 17.0 |
| 64 calm ones | 4429b120: all of those, and a late home's halos from any replica | 7.2, 8.0, 8.9 | 6.7, 7.6, 8.2 |
| the same | two builds of about that time, with changes elsewhere | 7.5, 8.8, 9.3 and 7.4, 8.9, 9.7 | 7.9, 8.7, 9.1 and 8.0, 9.4, 11.2 |
| 128, with 12% stolen | d3a31a34, without loans | 9.4, 14.2, 23.3 | 11.1, 16.7, 24.3 |
| the same | **3386bdd2**, with all that is below | 11.6, 16.8, **26.1** | 10.2, 12.3, **14.7** |

So on 128 the second stencil's last machine took 1.44 times the median's time, where it took 2.2, and we had aimed at 1.15. Its last three were neighbours, of which at least one was starved, so they had nobody to lend to.
**The first stencil gained nothing.** Its slowest home lent a fifth of its tiles, and the borrowers waited 70 to 76% of their time, mostly for it.

The third run and that of d3a31a34 were cut short later, so their lines were not checked. No build without loans ran on the calm ones. A worker that helps ends later, so the median rises by itself.

In the third line's second stencil, the slowest home swept 9% of its tiles, and the pass waited 6 s for the halos that it served. That is why they now come from the store once threads starve.
In its first, the last three were probably waiting for a starved home that had lent its own work and then borrowed theirs. So a loan counts for as long as it would take the borrower, and a home that has lent a quarter borrows no more.

## What went wrong on the way

We stopped one node of 8 and its worker for 24 ms in every 30, on a busy machine, and traced each loan. These are single runs, and the last two columns are the last worker's time over the median's.

| build | what the trace showed | input at homes | in the store |
|---|---|---|---|
| 4429b120 | A borrower asked the home where each block was, which took up to 140 ms. The home had also begun the inner tile of each band, which needs no halo, and could lend none of those. | 3.6 | 1.6 |
| The loan lists its blocks' versions, and four may be open | No gain by itself. | 2.9 | 1.6 |
| Only whole bands are passed over; more memory | A loan waited 2.7 s behind the borrower's own tiles, which were therefore done, and not passed on. | 3.4 | 1.5 |
| **Borrowed tiles go first** | The slow home swept 3% of its tiles, and five others shared them. | 2.9 | **1.16** |

**An input that only its home has is hardly helped.** The home must still read, encode and send it, which we count as 7 core-seconds against 9 for sweeping it. Only running the fill again elsewhere would cure that.

## Against 9ccf3457

`bench/uneven/run --bare --lon 3200 --sweeps 20`, on an idle machine of 32 cores with three such clusters at once. These are seconds in three runs, in turn, and include all other changes since.

| | 9ccf3457 | 3386bdd2 |
|---|---|---|
| **two cycles, `--memory 120M`:** calm | 16.1, 14.0, 14.3 | 15.9, 13.6, 14.9 |
| its first stencil | 3.3, 2.7, 2.7 | 3.4, 3.2, 3.1 |
| its second | 3.9, 3.7, 4.0 | 3.9, 3.3, 3.8 |
| one node at a quarter, unseen | none ended in about 40 | 25.4, 22.3, 18.2 |
| its first stencil | 12.1 and 10.3, in the two that showed it | 12.7, 10.7, 9.3 |
| its second, for which homes had moved | 8.9 in one | 3.2, 2.5, 2.3 |
| **three cycles in memory,** where nothing is lent: calm | 11.4 to 15.2 | 10.7 to 13.8 |
| spells | 15.6, 14.7, 14.0 | 15.2, 14.6, 12.0 |
| a worker killed every 3 s | none ended in 30 to 40 | 20.1, 20.4, 13.9 |

The ideal rests on each cluster's first run, which is slow. Over it, spells took 0.9 to 1.1 and kills 1.3 to 1.6, and both figures flatter. The late kill came after most runs had ended, so it shows nothing.
A calm first stencil may be up to a fifth slower than it was. Calm workers lent 5 to 14% of their tiles, which is more than they need.

## What is left

- Stop lending unstored tiles, or let the borrower run the fill again. They have shown no clear gain.
- Lots, paces and stand-ins all remain, as loans survive no loss and serve no array in memory. Stand-ins could go now that scattered loops resume: a trial without them was 227 lines
  shorter and passed the library's scenarios of faults, but the fault test was not run on it.

## Beginning again for a slow node

A program's first large loop began again if its first half second showed a slow node. Among 64 or 128 machines it always did, which cost 0.8 to 1.3 s and gave the stencils nothing.
It is kept for arrays that fit in memory, where homes are the only remedy. And a node whose time is being stolen no longer gets a pace, since the judge of health sees that.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/slow-machines](../docs/internals/slow-machines.md).

### Lending tiles

A stencil beyond memory stays at its homes, but evens itself out (`worker/launch/tile_loans`). Each worker keeps asking the homes
of the groups that it stores for work. One that has a quarter more left lends a run of tiles from its far end, or four times as
much left if it would have to send their blocks. The borrower sweeps them and uploads the results, which the home adopts. If that
fails, the home sweeps them after all. Only the last pass of a step's last loop is lent, as only its blocks are sure to be saved.

A band of tiles whose halos are late is passed over. If the home says that the store has a halo's block, it is read from the worker's own
replica, or from any other once the threads have had to wait for that home.
