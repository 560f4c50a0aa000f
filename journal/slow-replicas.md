# The store's part in a stencil's tail

## The problem

On [128 machines](where-the-time-goes.md) the median machine ended a stencil after 8 or 9 s, and the last after 16 to 19. The last had 40 to 60% of their time stolen, and used the same 27 core-seconds as the rest.
Bodies took 4 of those. Some 17 went on sending each blob twice and on taking in two neighbours' blobs, which nodes and tunnels do ahead of the bodies. So a starved machine kept up as a replica, and its own work waited.

The bytes were already at their floor. A stencil and its save sent 1.95 GB for 1.68 GB of field: two copies of 0.8 GB of blobs, and 0.26 of halos. Counts at each node showed no blob uploaded twice. What could change was who moves them, and when.

All figures below are single runs on 64 virtual machines of four cores, with right lines. Fleets differed so much between runs that only core-seconds and the times of single machines can be compared.

## Who moves the third copy

| design | what happened | |
|---|---|---|
| a slow machine sends each blob once, and the third replica fetches it from the second | such a machine sent 1.25 to 1.3 GB, halos included, against 1.6 to 2.0 | **kept** |
| and its peers put off its copies of their blobs until its own save has ended | with both, machines with about two cores stolen used 19 and 22 core-seconds, against 25 to 32. One with 1.7 stolen ended with the median. But it stayed slow, and fetched its 1.7 GB during the next step: 22 s at 80 MB/s, or about half of its cores, while all others waited for it | removed |
| every machine puts off its third copies until its save has ended | half, 90% and the last ended after 9.6, 15.3 and 22.3 s. The step took 36 core-seconds a machine, as a copy that is put off costs a read and a sync of its own | never kept |

We expected the second to win, as slow spells seemed short. But a machine that had over 35% stolen in 5 s averaged 38% in the next 18, so among many machines some debtor is always still slow.
The debt has to be paid in some phase, and a stencil bears it best, since other replicas can take its tiles. Never paying it would have left a third of the newest blobs on two disks for a whole cycle.

The first design was only measured together with the second.

With only two copies under way, an upload waits for the slower. The first version kept to one peer, and some machines' uploads took 550 to 800 ms, against the usual 100. So the peer is now chosen by the delays that its copies have had.

The judge's verdict took five seconds or more, and never came for the machine above. So a node also counts as slow while a quarter of its cores are stolen. That misses one whose instructions are merely slow, which we saw once, by a factor of four.

## Waits that a slow replica caused

- **Any upload waited until the transaction before it was on all three replicas.** A stencil that began beside the last step's save so waited for that save's slowest third copy. Only blobs that say that no more follow now wait, and every save ends with those.
- **A node stopped reading its worker's link** once 25 MB of uploads were unanswered, and an overlapped save and a stencil could have 32 under way. Reads share that link. The worker now stays under the node's limit.

Both were found in the code, and neither was timed by itself. Afterwards at most one upload in a hundred was held.

## Reads

A read of a far replica goes to a second one after three times the usual delay, or 50 ms if that is more. Four replies earn one such request, so that slow replicas everywhere get at most a quarter more work. Only simulated tests show the gain.

A worker's reads of its own node are not repeated elsewhere, though starved machines' threads waited 30 to 50% of their time for them. Those took 10 to 30 ms at the node, against 2. But a far read passes through the same node, and costs the same cores 7.5 s more for each GB.
It would help where only the disk is slow, as one was for spells of 3 s, and that is not built.

## The wait between steps

Steps overlap, unless the next is to have other homes. That needs all saves to end, and happened at most boundaries. It is worth something: the worst machine of the next 18 s had 67% stolen, and the worst that was not yet known 57%.
So the save was shortened instead. A stencil used to leave it whatever was still in memory, 24 MB of blobs on each machine. Finished blocks are now uploaded at once, which leaves 1 or 2 MB.

| a stencil's save, in seconds | half | 90% | last |
|---|---|---|---|
| before: four saves, on two fleets | 0.2 to 0.3 | 0.4 to 0.9 | 1.1 to 1.9 |
| now: two saves, with one starved machine | 0.07, 0.08 | 0.12, 0.18 | 0.29, 0.39 |

The first scattered step's save still takes 1.6 to 6 s. Its loops have no habit yet, so all of its 180 MB on each machine wait for the save.

## Not built

A node's loop takes about 4 core-seconds for each GB of field and cycle. In a profile, 22% of it was copying, most likely in and out of OpenSSL's records, 12% the cipher, and 15% switching threads. All of Tarn's own code was 5%.
Blobs are 0.3 to 0.5 MB, so several in one message would save little. The copies could go only with a record layer of our own, for about 3% of a stencil's processor time.

## Reading an upload back without its checksum

This is safe. The gate gives a blob only to the user whose number is in its name, numbers are never reused, and folded blobs bear the operator's. So a user gets only bytes that the same user sent.
A name never stands for two contents, as each try of a lot has its own and a replica refuses other bytes. Every read of a disk is still checked against the checksum that its writer made.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/storage](../docs/internals/storage.md).

### Uploads

A node that is slow, or whose host steals a quarter of its cores, sends each blob of a large save only
to its quicker peer. The other fetches it from there at once.

### Reading and repair

A read verifies the local copy's checksum, and otherwise asks the peers. When a far replica takes three times as long as
replies usually do, another is asked too, and the late one is asked last for 2 s (`hedger.hpp`). A node copies missing
and damaged blobs in the background, and rests between copies so that programs aren't starved.
