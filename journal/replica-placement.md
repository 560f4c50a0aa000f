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

## Wrong guesses

- Promoting before removing looked always safe. When the old and new nodes share a machine it gives that
  machine two of four votes, and a blob could be acknowledged on it alone. There the order is reversed.
- Answering a probe looked like health. A node with a dead disk answers, and was never replaced.
- Dropping a replica's blobs once looked enough. The simulator found them back after a crash in about
  2% of seeds, so a node now also checks the groups of the blobs that it has.
