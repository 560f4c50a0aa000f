# Saves waited long when a machine was taken back after a slow link

- **Showed:** in the promises' kit, on 4cc894eb with seed 894792, leg `links`. Node 0's link ran at 0.3 Mbit/s for 13 s. The node was called "no longer slow" 11 s after that, while it still lacked about 1,000 blobs.
  Nine calls began to wait within half a second of that. Node 2's replies were cut 1.5 s later, for 13 s. Steps, extensions, a Python write and an import waited up to 45 s, and ended together 29 s after the cut did.
  The cores were 59% idle, and element operations took under a second. Every answer was right.
- **Again:** on 3617b5a8, with seed 160820 and `LEGS=links NODES=4 RATE=0.3 FAULTS=slow_judge,cut_replies`. An overlapped step waited 17 s, with no cut, from the second in which node 0 was taken back.
  So that wait is older than 4cf7adba, which we first suspected. The kit holds no bytes back, as it deletes its queue when the spell ends.
- **Cause:** BBR goes on pacing a connection at the rate that it measured during the spell. It learns only from the packets that it sends, so the slowest connections recover last. They deliver just enough not to time out.
  The link meter adds up the echoes of all peers, so one sound connection gets the node taken back. Blobs then queue on the others, while pings are answered on the control lane, and wait for up to their limit of 60 s.
- **Evidence:** those two records have nothing about sockets, so we ran `slow_judge` on 4bd52465 and sampled `ss -ti`. After one of 29 spells, node 1's bulk connection to node 0 held 2 MB and was paced at 4 to 5 kbit/s
  for the next 70 s. Two reads waited 60 s, from the second in which node 0 was taken back. It also fits that, with seed 894792, node 0 was judged slow again as soon as node 2 was cut.
- **Fix:** when a node is taken back, it, its peers and programs close each bulk or saves' connection between them that the kernel paces under 1 Mbit/s, or that has bytes pending and would wait a second or more to resend.
  Their calls are made again, as after any reset. Sound connections stay. The tests are `net.TakenBack`.
- **Left:** control connections are not replaced, and nor are those of a node that was never set aside. We saw control connections stay stuck for up to 16 s after a spell.
  That has no test. It rests on the kernel's estimate of a connection's rate, which only one spell of 29 left so low, and which no test can set from outside the process.

Without Tarn, six connections that sent 1.5 MB at a time went through the same spell, twelve times with each congestion control.

| | longest time to regain its speed | connections of 72 that took over 11 s | that timed out |
|---|---|---|---|
| BBR | 42.6 s | 24 | 3 |
| CUBIC | 10.4 s | 0 | 5 |

We didn't choose CUBIC for Tarn's sockets, as a system may not allow it, and Tarn's speed was measured with BBR. Retiring the connections, in place of closing them, would leave their calls waiting.

The stall is too rare to compare versions by. So at the end of a spell at 25 Mbit/s, we held two of the node's three incoming bulk connections to 40 kbit/s with `SO_MAX_PACING_RATE`, for good.
Before the fix, calls began to wait when the node was taken back, and a step took over 100 s. With it, no call took 3.5 s in three such spells.
The kit's promises also held with it through eight spells at 0.3 Mbit/s and three cuts, on cores that were never idle.
