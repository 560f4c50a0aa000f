# Placing replicas, and moving them

## Problem

At 1,000 nodes a node can't exchange heartbeats and log traffic with many peers, and the busiest node's
disk sets the pace of a commit. Every node must also reach the same first map without talking.

## Options

Measured for 1,000 nodes on 250 machines in 10 racks, with two groups a node:

| followers | most peers of a node | replicas on a node | pairs of nodes whose loss stops a group |
|---|---|---|---|
| drawn at random | 29 | 2 to 15 | 5,970 |
| next two on a ring that interleaves racks and machines | 4 | 6 | 2,000 |

Disjoint triples were only reasoned about. They halve the peers again, but need a multiple of three
nodes, and a dead node's work lands on the same two nodes that hold all its data.

## Choice

The ring, walked greedily so that unequal machines still obey the machine rule. It takes 2.4 ms for
that cluster, and the map is 76 kB. On machines of 600, 200 and 200 nodes it gives 2 to 10 replicas a
node, which is worse than the rule forces, and the planner evens it out after the start.

A move is stored as the replicas that a group should have, rather than as a list of steps. Steps would
need an undo for each point at which a target can die. With a goal, the planner just names another.

The number of groups is fixed. New groups for new nodes would help only new arrays, and would move
the group that records a named call.

## Stalls in a move

Under load, a drain held a few operations up for as long as an election. In the simulated store, with a client
writing to every group while two nodes were added and two drained, 16 seeds showed two causes.

| cause | stall | fix |
|---|---|---|
| A hint named a new node that the client's map lacked. The call failed at once, and the node was shunned as silent | 320 to 520 ms | Only a node that the map lists is taken for silent |
| With four voters, the successor's pre-vote outran the old leader's resignation, and was refused until the next tick | up to 220 ms | The request says that the leader has resigned |

With both fixes the longest was 141 ms, on disks that take 3 ms and often far more. The first cause had been
invisible, because a simulated client could call any node whether or not it knew its address.

## Wrong guesses

- Moving a lead to a replica that leads two fewer looked enough. With 60 nodes grown to 120 one at a time, 8 nodes
  ended with two leads or none, so a loop was no faster. Leads now pass along the shortest chain of groups.
- Promoting before removing looked always safe. When the old and new nodes share a machine it gives that
  machine two of four votes, and a blob could be acknowledged on it alone. There the order is reversed.
- Answering a probe looked like health. A node with a dead disk answers, and was never replaced.
- Dropping a replica's blobs once looked enough. The simulator found them back after a crash in about
  2% of seeds, so a node now also checks the groups of the blobs that it has.

## How the planner weighs nodes

Repairs come first, and racks second. Nothing is balanced while a node that holds replicas is silent. With no third
machine to go to, a group waits on two replicas. A node that has refused a blob for lack of room in the last ten minutes is *full*. A move
to it is redirected, or given up if it was only to balance. It is given a replica only if no other node can take it, and then one at a time.

- A node's disk is what was free when it started and what it held, or `disk` if that is less. Disks or threads within 10% of the median count as equal.
- A node leads only groups that it holds, so one whose disk is too small for a replica computes nothing.
- A cluster founded on unequal machines balances a few replicas as soon as it starts.

## The finer rules, as of 0.6.0

The outline and the terms are in [operate/failures](../docs/operate/failures.md).

### Full disks

If a lost or drained node's replicas would leave more than one disk over seven eighths full, Tarn moves only those that leave three
sixteenths of each disk free. The rest follow once there is room.
