# An independent check of the cures for slow machines

A model that wrote none of the code ran the promises' kit, and programs of its own, on 43e97b34 to b7532f2b. **It found no loss, wrong answer or hang.** Several runs broke limits on waiting.

| seed | legs | result |
|---|---|---|
| 93001 | the standard pass | waits of 15 and 17 s, on cores that other work had filled |
| 93002 | small arrays, full disks | holds |
| 93003 | crowd, growth, classes, disks that fill in turn | the last waited 93 s, and 51 in a second run. That is a [known issue](bugs/disks-full-in-turn.md) |
| 93004 | the standard pass | a wait of 13.6 s beside a slow disk |
| 93005 | features, turns, splits | holds |
| 93006 | flurry, saves, small arrays | the flurry of faults had a wait of 29 s |
| 93008 | slow syncs | the longest wait was 16.3 s, against 14.4 with 9ccf3457 |

Four more runs were on starved cores. Three of them broke the limit on waits, and one of those was of 9ccf3457.

Its own 32 runs, most under kills, pauses or full disks, matched serial or reference answers. They covered lent tiles, halos, handed ranges, limits, interiors and the nightly run.
Quotas during splits, backups of 4,355 arrays, 44 ways to hide a handle, and sorts and quantiles held too. One nightly run overran its time limit while it still made progress, and is unchecked.

It did not show that a hedged read or a spared copy ever happened, or that a borrower's own upload failed.

## Tests that it judged weaker

- `Nightly.LooksUpDataOnDiskInThreeSweeps` turns early sweeps off, so no test on real nodes bounds the default's passes over the disk.
- `stencil.Repeats*` require their fast path in only one case, and none requires that halos come ahead. `DenseVersions.*` accept interiors.
- `resident.many_rows` draws 2,000 bodies, from 20,000. With 20,000 it had reached body 13,500, with none wrong, after 43 minutes of 16 cores, and was stopped. That was before interiors ran on workers.
