# Saves can wait long when a machine is taken back after a slow link

This is open, and has no test.

- **Showed:** in the promises' kit, on 4cc894eb with seed 894792, leg `links`. Node 0's link ran at 0.3 Mbit/s for 13 s. The node was called "no longer slow" 11 s after that, while it still lacked about 1,000 blobs.
  Nine calls began to wait within half a second of that. Node 2's replies were cut 1.5 s later, for 13 s. Steps, extensions, a Python write and an import waited up to 45 s, and ended together 29 s after the cut did.
  The cores were 59% idle, and element operations took under a second. Every answer was right.
- **Again:** on 3617b5a8, with seed 160820 and `LEGS=links NODES=4 RATE=0.3 FAULTS=slow_judge,cut_replies`. An overlapped step waited 17 s, with no cut, from the second in which node 0 was taken back.
  So that wait is older than 4cf7adba, which we first suspected. The same leg passed on 4cc894eb.
- **Cause:** unknown. One guess is that the node's bulk connections are still backing off after the slow spell, while the probes that clear it get through.
