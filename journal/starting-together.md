# Hundreds of nodes that start together

## Problem

In 0.3.0, 300 nodes in network namespaces on six cores were not serving after 40 s, and had made 23,652 connections. A thousand on 32 cores never began a run.
The host's OpenSSL settings put P-384 first, and handshakes ran on the event loop. The overload then fed itself: late peers were sought through third nodes,
a detour closed connections that were being made, and slow echoes were repeated larger.

## What each change gains

`./run bench scale network`, on six cores of a 32-core AMD EPYC machine that was also compiling. Each row is one run, and runs of one build differ by up to 4 s.

| build | serving after, s | connections | MB sent |
|---|---|---|---|
| all the changes below | 8.2 | 10,218 | 972 |
| without X25519 | 28.0 | 11,656 | 4,615 |
| searching for detours while most peers are silent | 8.3 | 11,205 | 1,351 |
| no pauses between failed dials | 7.5 | 10,032 | 1,662 |
| no rests after echoes that waited for a core | 8.7 | 9,875 | 2,096 |
| every node echoes from its start, unasked by the judge | 9.4 | 10,911 | 3,867 |
| handshakes on another thread, though a node has one core | 9.3 | 10,722 | 897 |

Only X25519 saves time beyond the noise. The others together let a start end even with P-384, so they stay, as a start can be overloaded in other ways.
Handshakes go to the threads that already encrypt bulk data, which a node has from four threads on. Their gain there was not measured.

## Reports to a judge that isn't there

Those changes left 7.3 to 11.5 s in five runs. A node short of processors reports so four times a second, and while the catalog has no leader each report is
retried every 50 ms, through the relays. Now a node of a grid measures nothing, and reports every 2.5 s, until it has reached the judge.
Run in turn, that gave 7.1 and 7.1 s against 7.3 and 8.9. On three cores it served after 35 s.

## Attempts to break it

- **One machine of a grid, cut from four of the five others.** Its nodes waited 10 s before any search. Now they seek one peer a second of those that they used to hear,
  and all once one is found, and had 145 to 167 detours at the first look, after 4 s. A loop still waited for the cut to end, as it does in 0.3.0 (`network/grid_node_cut_from_most`).
  Nodes on the other side still lacked 10 to 20% of their detours at the end, probably because seven searches in eight try only neighbours of both ends.
  So a search now also tries the peer's own detour, or another peer's. The longest wait was then 8.8 s in one run, but 33 s in another, on busy cores.
  Peers are forgotten after 5 s, so each new pair probably had to find the cut afresh. Now a new peer takes the detour of its machine's other nodes, which gave 5.3 and 3.1 s on the same cores.
- **A link of 25 Mbit/s on a node that shares its core with six busy programs.** It was judged after 8.2 s in one run, as in 0.3.0, with no call waiting over 1.6 s. In two others it was not
  judged in 12 s. A rate that is in doubt can't accuse, whether echoes rest or not, so the rests stay.

## What is left

- A profile of the start is flat: the kernel takes 37%, and OpenSSL 19%.
- The 300 idle nodes used 4.6 cores, and sent 1 GB a second, nearly all of it echoes. [Idle links are no longer probed](idle-links.md).
- Dials are bounded in time for each peer, and not in number. A queue of dials would make the peers at its end look silent. That was only reasoned about.

## 1,000 nodes with 0.4.0

These runs of 6ba28f31 had 24 cores: `./run bench scale network --machines 20 --each 50 --mbit 1000 --lat 1024 --lon 2560 idle calm cut`.

| part | result |
|---|---|
| start | Every group served after 6.8 s, and after 9.2 s in a second run |
| the next five seconds, idle | 95 core-seconds and 1.1 GB, which is far over the aim. Whether that settles was not measured |
| calm | 110 s, with the reference's lines |
| one namespace cut off after 10 s | **No verdict.** It was stopped at a limit of 200 s, and on a new cluster at one of 400 s |

Five minutes into the second run, nodes took 87% of the cores and workers 2%, and 351 moves of groups had begun. The busiest functions chose relays: `Peers::rank_of` and `Grid::steps`.
[The causes and their fixes](thousand-nodes.md) have an entry of their own.
