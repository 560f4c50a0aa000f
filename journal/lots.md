# Lots and receipts

## The problem

A block's home was fixed for a step, and unsaved work lived only there. So every loop went at the pace of its slowest machine, and
a lost worker cost the whole step. One node of 8 at a quarter of its speed, unseen, made the nightly run take 30.8 s where 9.0 would do.

## The protocol

A *lot* is a run of slices of one group, in a loop's layout. A *pass* is a dense loop, or some sweeps of a stencil.

1. The caller sends each worker the pass: the launch, and where each array's present version is. That is the snapshot, a *layer*
   (below), or the homes.
2. It then keeps three orders with each worker: one being uploaded, one running, and one waiting. An order names a lot and a try.
   A worker is served from the longest queue among the groups that it stores, then from any, and at last repeats another's lot.
3. A try runs in a private workspace, so nobody sees its writes. It uploads each of its blocks, under a name that is computed from the
   transaction, the pass, the try and the block. Its reply is its *receipt*.
4. The first receipt for a lot is accepted. A worker that is lost has its lots put back, and joins again once it has been restarted.
5. The accepted tries, one byte for each lot, are a *layer*: a whole version of the written arrays, which any worker can read from the
   store. The next pass reads it so.
6. After the last pass, the homes *adopt* the layer as that step's writes. Later loops and steps see ordinary blocks. The save only names
   the blobs, and the commit frees those of the losers.

Everything that lots assume is checked. A try must overwrite its own blocks, write no others, read only about its own share, and leave no
trace on its process: no output, failure or file. Otherwise the lots are dropped, and the loop runs at its homes, which finds the serial
first error.

Receipts belong to the operation, and their transaction to the step. They outlive the workspace if all their inputs do, which is so for the
snapshot and for such layers. A replay then only adopts them, or runs the lots that are missing. So homes are changed by making a new
workspace, which costs no work once all that is unsaved is in layers.

Reading an upload back used to need its checksum as well as being its user's. A layer lists no checksums, so now only the second is
asked. That is the rule that the node's gate enforced all along.

## Which loops run in lots: only while workers keep being lost

The plan was to run every long stencil in lots, so that slow machines simply finish fewer. It was built, was the default for an
hour, and lost. Times are for the nightly run of 1,600 MiB on 8 nodes of one core, with three cycles, unless said.

| tried | result |
|---|---|
| The last pass in lots, in memory, on shaped links | 13.9 s against 12.5 and 12.8. The save no longer overlaps the next step. On bare links a cycle took 3.2 to 3.5 s against 3.3. One run each, on a busy machine. |
| The same with `--memory 64M`, calm, on an idle machine | 30.3, 30.6 and 36.5 s against 19.9, 22.8 and 26.3. The runs in lots came first on each cluster, which is slower, and restarted some loops, so that overstates it. Later runs in lots with one node at half speed swept in 12.5 and 12.9 s, against 8.6 to 10.6 when calm at homes. |
| Lots that fetch an unsaved input from its homes, with one node at a quarter | The first stencil took 8.9 s, and its threads were blocked for 62% of that. Halos come as whole blocks, so the slow home served more than it would have swept. Such a stencil now stays at its homes. |
| Storing the first loop too, so that the stencil's input is stored | It took 1.6 s for 0.2. |
| All of that on 128 rented machines beyond memory | The fill took 35 s against 2 to 4, and the stencil 31 and 43. At homes on 400 others, half ended in 8 s and the last in 22 to 31. Threads were blocked for 54%, with links a third full and two cores idle. |

The last cause is not proved. Probably a lot waits for round trips: it has only its first tiles' blocks asked for ahead, four at a
time, and its halos are whole blocks from other machines that queue behind uploads. Mend that first. A design that was not tried keeps
a lot at its home when the home runs it, and stores only those that others take. That would cost nothing when calm.

So nothing that lots were to replace has gone. Stand-ins, graces and `WritingHabit` serve loops at their homes, which are still most.

## Homes follow the work

Speeds come from each stencil's pass, whether at homes or in lots, and from the start of a program's first large loop. The first trial's
weights had been erratic. We did not run it again, but met three causes of the same.

- **A replica's duty doesn't shrink with its share of the loops.** Storing others' blocks takes a quarter or more of a usual node's
  time. So a node at half speed has a third left, and one at a quarter has nothing. Given half a share, it took the lookups from 2.1 s to 4.2.
  Speeds that are measured without that duty are now reduced by it.
- **Like nodes differ by a fifth in a short pass,** as their regions have other halos. Following that made calm runs wait for a save. A
  short pass must now show under 0.65, and do so twice running unless it is the first.
- A node under a third gets no slices unless it is a group's main home, so a small change in its speed moves a whole group.

The first loop's writes tie its step to its homes. Moving them would have needed the slow node to send them all. So a large loop with
nothing unsaved before it begins again, if it shows a slow node early. That costs 0.3 to 0.6 s, and on a noisy machine it has happened in calm runs.

## What it came to

`bench/uneven/run --bare --lon 3200 --sweeps 20 --cycles 3 --memory 2G`, on an idle machine of 32 cores with three such clusters at once.
These are seconds in three runs, in turn with 9ccf3457. They include other changes since then. **They are of 9f52c051, which still used
lots once it had seen a slow node or one loss, and were not taken again.** The ideal rests on each cluster's first run, which is slow.

| case | 9ccf3457 | 9f52c051 | median over the ideal |
|---|---|---|---|
| calm | 11.1 to 13.5 | 10.7 to 14.2 | |
| half, unseen | 16.8, 17.6, 17.8 | 12.9, 13.1, 16.9 | 1.07 |
| half, seen | | 12.4, 13.0 | 1.03 |
| a quarter, unseen | 34.4, 35.1, over 37 | 14.4, 15.0, 16.5 | 1.16 |
| spells | | 16.0, 16.7, 18.2 | 1.48 |
| a node killed late | ended before the kill, or nearly | 13.7, 14.3, 14.4 | 1.28 |
| a worker killed every 3 s | 31.6, over 33, 38.6 | 17.5, 20.0, 23.0 | 1.67 |

## Few costly iterations

A small array has one block, so its loop was launched on one node, and a worker lends only to others of its launch. Launching every small loop
everywhere would slow them all. So a loop begins again on more nodes once its measured time left is over twice what that loses. Of 48
iterations on four nodes, one now runs 14, where it ran all.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/slow-machines](../docs/internals/slow-machines.md).

### A pass

A lot is a run of slices of one group. A node has 8 to 32. A *pass* is a dense loop, or the sweeps that a stencil makes together.

1. The caller keeps three orders with each worker, so that one lot is uploaded while the next runs. It serves a worker from the
   longest queue among the groups that it stores, then from any, and at last has it repeat the lot that is furthest behind.
2. Each *try* runs in a private workspace. It uploads its blocks under names that are computed from the pass, the try and the
   block, and answers with a *receipt*.
3. The first receipt for a lot is accepted. A lost worker's lots go back to their queue, and it joins again once it has restarted.
4. The accepted tries are a *layer*: a version of whole arrays, which takes one byte for each lot and which any worker can read.
5. The homes *adopt* the last pass's layer as their step's writes. The save only names its blobs, and the commit frees the losers'.

`LotBoard` makes these decisions. It has no thread, clock or socket, and `tests/placement` simulates it.

A try must overwrite its own blocks, write no others, and read at most 512 bytes for each iteration. It must not fail, print or
use files. If one does, the caller replaces the workers and runs that body at its homes from then on.

Receipts outlive their workspace if they rest only on the snapshot and on such layers. A replay then runs just the lots that
are missing. A save that fails gives up its step's layers, and a block that has gone from the store gives up all.

### Which loops

Storing a lot costs far more than keeping it at a home. So loops run in lots only while workers keep being lost: twice within
30 s, or within four times the work that each loss undid.

A loop needs 32 MiB in each group, or to be a dense loop that has taken over a second before. A step has at most eight. A stencil
stays at its homes if its step has written there the array that it sweeps. Reductions, convoys and loops that write temporaries always do.

### Homes follow the work

Each long pass of a stencil shows how much every node finished (`placement/paces`). One that did under 0.8 of the median's
work gets fewer slices, if that was so twice running, or in a pass of 5 s, or clearly so in its first. This lasts for 50 passes, and
at least 30 s. Nodes that share one machine, or whose hosts steal their time, are not compared.
A pass under 5 s counts [only time without a core](where-the-time-goes.md#healthy-machines-were-left-out).

Homes change with the workspace. When new ones would be a tenth quicker, the next step waits for earlier saves and takes a new
workspace, so nothing is replayed. A loop is also begun again, with `again=new-homes`, in these cases (`fresh_start.cpp`):

- It is large but fits in memory, nothing is unsaved, and its first third or half second shows the program's first slow node.
- Its few costly iterations lie on few nodes, and would end much sooner on more. Its body then gets those from the start.
