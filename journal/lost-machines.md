# Sharing out a lost machine's work

## The problem

A node leads two groups, and only its two neighbours on the ring have their replicas. When it was lost, each took one, and so had half as much again to do. Every loop waits for
its slowest node, and among 400 machines one is often down. A node at half speed cost the same. A map that is cut equally fills only one of a node's two groups, and there the cost was double.

## Options

`./run bench homes` counts each node's elements under the real layouts and the real choice of homes. The table gives the busiest node's time with one node lost, over that in a calm cluster,
for the worst of 12 victims. In the designs with more peers, a node leads one group for each peer.

| array | nodes | whole groups | 6 peers | 12 peers | **slices** |
|---|---|---|---|---|---|
| the nightly's field, 400 MiB a node | 12 | 1.50 | 1.20 | 1.16 | 1.09 |
| | 48 | 1.52 | 1.28 | 1.28 | 1.05 |
| | 400 | 1.52 | 1.28 | 1.50 | 1.05 |
| 100 x 36,000 x 72,000 | 400 | 1.50 | 1.50 | 1.50 | 1.03 |
| 3,650 x 721 x 1,440, cut equally | 12 | 2.00 | 2.00 | 2.00 | 1.13 |
| | 400 | 2.00 | 2.00 | 2.00 | 1.07 |
| 40 x 5,120 x 10,240, made on 3 nodes | 48 | 1.44 | 1.00 | 1.94 | 1.03 |
| the field, with one node at half speed | 16 | 1.48 | 1.16 | 1.08 | 1.04 |
| pairs of 400 machines that stop a group | | 1.0% | 1.5% | 3.0% | 1.0% |

More peers were only counted, not built. At best they give 1.17 and 1.08. They give less because a run has too few cells for so many groups, which also explains the 1.00: those victims held nothing. A planner that
was made for them could mend that for new arrays, but not for old ones. They would also make every wide commit three to six times as wide, in a calm cluster too.

Giving a lost node's slices straight to any 32 nodes was weighed on paper. Those have no replicas, so they would read and save through the two neighbours' disks and links, which would again have half as much more to read.
Passing slices along the ring keeps every read local, and changes nothing that is stored. Its price is that up to 32 workers change some of their blocks, and read those once more.

Twelve real nodes then shared four busy cores, so only their processor time says anything. In the nightly run the busiest used 1.05 to 1.07 times the mean. With one lost, it used 1.20 to 1.24 times
the mean of the eleven with whole groups, and 1.05 to 1.11 with slices. Wall times on a core for each node were not measured.

## Grown clusters

All that was for the founders' ring. A planner that prefers known peers had left grown clusters in small closed sets, such as four triples among 12 nodes. These are costs for the worst of all victims, after growth from 3 nodes in one rack.

| planner | 12 nodes | 48 | 96 | 400, by way of 12, 48 and 100 | its pairs that stop a group |
|---|---|---|---|---|---|
| as it was | 1.50 | 1.25 | 1.25 | 1.69 | 1.4% |
| a taker prefers new peers until it has six | 1.09 | 1.50 | 1.50 | 1.50 | 2.1% |
| it shuns peers with which it shares two groups | 1.09 | 1.03 | 1.03 | 1.50 | 2.1% |
| at rest, trade followers until each node reaches 16 others | 1.25 | 1.25 | 1.25 | 1.50 | 1.5% |
| **and reaches them without any one group** | 1.09 | 1.03 | 1.03 | 1.03 | 1.6% |

One way out of a set carries only one of the lost node's two groups. The trades add 8% to the moves of that growth to 400, and none to a ring.
Their search is bounded. In two of four growths from 3 straight to 384 or 400 it gave up with some sets left, where a loss costs 1.5 or 1.69 and the median 1.03.
A cluster grown to 16 has three groups on each node, and its worst loss costs 1.19.

## Wrong guesses

- Cutting each of a group's rounds looked simplest. But a group may have two cells in a round, so every round would round the same way. Slices follow the order of all its rounds.
- Evening out the count of slices looked enough. A node at half speed then kept one whole group, which held all that it had of an equally cut map, and the cost stayed at 2.00. With one lost it was 1.20.
  Evening out the largest array's groups by themselves gave 1.06 and 1.13.

## Limits

Ordered reductions give each node the same number of iterations, whatever its speed.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/slow-machines](../docs/internals/slow-machines.md).

### Sharing out a node's work

Slices also even out a cluster that has grown or shrunk, if some node leads a tenth more than its threads warrant. That is
counted for all groups, and for those that hold the program's largest array.
