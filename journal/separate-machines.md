# The nightly run on separate machines

Each question here is one that namespaces on one machine can't answer, as their links have no tunnels, no round trip of their own and no uneven pairs.

## Question 1

Do [large packets](large-packets.md) give back the 1.7 times that the cap cost, and what then limits the run: links, cores or waiting? Eight machines are the
fewest on which a node's replicas are on a minority of its peers.
