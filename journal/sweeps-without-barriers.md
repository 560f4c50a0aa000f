# Sweeps without barriers, and handing that pays

## The problem

Beyond memory, the nightly run's lookups, calls and sum took 20 to 23 s on 128 machines, and about 9 on 8. Threads waited for leave to sweep for 42 to 50% of that.
The machines' own samples, twice a second, say when. These are three such steps, in seconds. A machine counts as done when its bodies use under a quarter of a core.

| | half were done after | 90% | all |
|---|---|---|---|
| scouting | 1.9, 1.9, 2.0 | 2.4 | 2.9, 3.9, 4.0 |
| the first sweep | 6.0, 5.7, 5.5 | 8.9, 7.7, 7.6 | **16.0, 11.0, 10.9** |
| the second, for reads that moved on | 0.6 | 0.8 | 1.5 |
| the writes | 0.7 | 1.0 | 2.2, 3.0, 1.7 |

So the mean machine has about 9 s of work, as among 8. Over half of the loss is the first sweep's tail, which a few machines with two of four cores stolen make.

## Why handing had lost

It was thought to lose because helpers read through the slow machine. They did, and reading the code showed three more faults.

- **A lane among 128 had one bundle of 40 KB on its way.** At a slow machine's round trip that is under 1 MB/s, and a range has 3 MB. A helper's lane is now widened.
- It applied only to arrays that were in the snapshot or written by lots. The giver now names each block's blob, whoever wrote it.
- No helper began until the giver had passed on *all* its ranges, and second reads in a handed range went back through the giver.

## The options

| option | verdict |
|---|---|
| lend a slow machine's unscouted iterations | reasoned only. It must still take in its own records, and a plan takes 0.4 s of the 1 to 2 that are to gain |
| **begin a sweep whenever a worker would be idle, once half wait** | chosen. One rule removes the first barrier and the second, and only idle time buys reads |
| the same with no limit | a straggler's trickle would keep every disk busy. So there is one sweep while others scout, and three passes in all |
| helpers only among the giver's replicas | reasoned only. There are two, which must end their own sweeps first, and neighbours were often slow together |
| **any worker helps, and reads from a replica that answers soon** | chosen |
| run copies of hot blocks first, so that a sweep's end can all be handed over | built, and lost: second reads then fetched each copy again. Among 8 nodes, copies grew from 220 MB to 420 to 560. Their records are handed over instead |

A convoy's members used to wait for one another without asking after their workers. Those may now run a waiting member's iterations, so it asks four times a second.

## What real machines showed

The first build **lost** on 64 machines of which a quarter were slow: 45 s, against 30 and 35 for the old one.

- Nobody went round until 7 s, though nearly all had scouted by 3. Plans are spaced by six times the slowest answer, and one machine had a tenth of the usual speed. Paced loops now ask every eighth of a second.
- That machine gave nearly all its ranges away. The helpers then read them from it for 20 s, as it led their groups. Reads now go to the replica that answers soonest.
- The field's sum was lent to others as well as handed over, which made slow homes decode and send whole blocks. A loop that goes along with a sweep is no longer lent.

The second build ran on 64 calm machines, and **lost again, by less**: 12.3 and 13.8 s, against 10.9 and 12.6 in the next run, which had barriers. It read 15 to 25% more from the disks.

- A hot range had up to 23 million records, nearly a whole machine's share. Its one helper became the last, by 4 s. A gift now holds at most a 24th of the sweep's records.
- The time left was worked out from records, though a cold range's time goes by its blocks. Hot homes so seemed ten times later than they were, and gave everything away.
- A gift took a helper over a second, and not the half that we had guessed. So only a longer tail is helped.
- The first to end their sweep went round at once, and again for each neighbour's late records, 16 times in all. Second sweeps now wait until half have ended the first.

The third build ran on 128 machines, with 13% of the mean one's time stolen. It took **40.7 and 29.8 s**, and printed the right lines. The one such step that the old build ended there took 41.3.
The first sweep's tail did shrink: bodies were done by 21 and 20 s, against 33. The time went elsewhere.

- Nobody went round until 5 or 6 s, as in the first build, so the spacing of plans was not the whole cause. A worker counts as busy until its parcels have arrived, and one slow recipient probably kept all so.
  It is now enough that seven in eight have scouted. **That change has not run on separate machines.**
- Threads waited for the store for 12% of the step, and in the first one the machines were nearly idle from 22 to 34 s. Helpers probably waited for blocks whose replicas were all slow, but the records don't show that.
- The writes took 5 to 6 s on the slowest machine.

## On one machine

`bench/uneven/lookups spell` has 8 nodes at four times memory, and stops one worker for three quarters of the time. These are the convoy's seconds in all three
pairs of runs, in turn, on a very busy machine. None was repeated on an idle one, and going round and handing were not timed apart.

| | calm | one worker at a quarter of its speed |
|---|---|---|
| with barriers (d3a31a34) | 4.7, 6.4, 7.3 | 14.6, 13.5, 15.3 |
| the third build | 6.1, 5.8, 5.8 | 7.0, 8.9, 8.3 |

## What is left

- A slow machine must still take in its records and its results, pass the records on, and make its writes, which wait for the last iteration anywhere. That took it 2 to 3 s at the end.
  It could make them while others run its ranges, at the price of reading those blocks back.
- A helper that becomes slow can't give its ranges away, and each plan waits for the slowest machine's answer.
- The sum of `hits` waits while a slow home applies its increments, and is lent in vain, as borrowers must fetch the blocks from there.
- In memory nothing has changed: only the cost model moves records. On those 128 machines such steps took 4.6 to 14.7 s, against 2.4 to 3.9 on 8.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/exchange](../docs/internals/exchange.md). [Later measurements](local-sweeps.md) changed both going round and handing.

### Beyond memory

If a worker's part of the array takes over half its memory, its sweep is *paced*: it waits for the caller's leave, which
comes once no more records can. So each block is read from disk once, for all the iterations that want it. A record for a
block that the sweep has passed waits for the next. A range whose records are too many to unpack at once is swept several
times over. Writes wait for a sweep that has no iterations.

Two things keep a slow machine from setting the pace (`launch/shared_sweep.hpp`). Each serves all of a convoy's loops at once.

- **Going round.** Once half the workers wait for the rest, or seven in eight have scouted, each begins its first sweep as soon as it has scouted. Once half have
  ended that, each sweeps whenever it would be idle, for up to three passes over its blocks. Late records cost only the blocks that they missed.
- **Handing.** A worker that has ended its main sweep takes up to three ranges at a time from whoever has longest to go, unless
  that is under a second or a 24th of the loop's age (`placement/helpers.cpp`). A hot range goes in parts. The giver passes on the records unopened, and
  names the blocks in the store, where the helper reads them. Blocks that only their home has are not worth handing over.
