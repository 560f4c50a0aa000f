# Large packets, where they work

## Problem

To survive [a switch that loses jumbo frames](bugs/jumbo-frames-lost.md), 0.3.0 capped every segment at 1,440 bytes. On eight virtual machines with an MTU of 60,000,
the nightly run took 30.9 to 34.6 s with the cap, and 17.4 to 19.8 s without.

## Options

Only the last was built.

| option | |
|---|---|
| the kernel's own search, `tcp_mtu_probing` | it is off by default, is set for a whole machine, and needs root |
| lower a connection's segments when it stalls | `TCP_MAXSEG` acts only before connecting |
| remember peers whose connections stalled, and cap the next | only the sender sees the loss, and it may be the listener or a worker. A restart would look the same |
| try a large packet in the handshake, with a deadline | a starved peer would be capped |
| try it, and ask the kernel whether it is being lost | neither end keeps any state, and a paused peer's kernel still acknowledges |

The control lane stays capped, so that leaders and pings never depend on large packets. That also tells this fault from a cut, after which a connection should be left to heal.

## What it gains

`./run bench scale network calm --machines 4 --racks 4 --memory 2G --tmpfs --mtu 9000 --tunnel --lat 768 --lon 1280 --cycles 2`, in turn, on four cores of a busy
32-core AMD EPYC machine. Every line was right.

| | seconds | core-seconds |
|---|---|---|
| capped | 7.8, 6.6, 11.2 | 16.3, 14.3, 19.2 |
| large packets | 3.0, 3.3, 5.3 | 9.0, 6.7, 11.0 |

Here the kernel handles each packet singly, as in a tunnel. A network card that cuts segments itself would gain less. It has not been timed on separate machines.

## What it costs

- Where packets are large, a bulk connection takes one more round trip to make. Where they are lost, it takes about 0.7 s more.
- In `network/jumbo_frames_are_used`, calls waited up to 2.0 s when a node began to lose large packets.
- When the program's machine did, they waited about 5 s, and 9 to 10 s in one run of five. A trace showed each shortcut and then each link to a node being found out in turn.
  A program now retires all its connections with large packets when one of them breaks, so that new handshakes try them. The wait was then 3.7 to 5.4 s in 24 runs on a busy machine.
  On such a network, a node's death therefore costs the program a new bulk connection to each node that it calls next.
