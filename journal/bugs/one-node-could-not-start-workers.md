# One node that could not start a worker failed or hung every loop

- **Found by:** an independent test of calls.
- **Showed:** `hangs/one_nodes_lost_installation_stops_all_loops` and `hangs/one_read_only_disk_fails_every_loop`.
- **Cause:** the program went by the system's error code, and took a missing file for an executable that was not cached. And one node's fault kept the others from being sent the executable.
- **Fix:** the node gives every failure to start as its own, in one place. The executable is sent whatever another node has answered.
- **Tests:** the cases.
- **Cost:** none. The node is still tried again every 2 s, and `tarn status` doesn't show the trouble.
