# One node that could not start a worker failed or hung every loop

- **Found by:** an independent test of calls.
- **Showed:** `hangs/one_nodes_lost_installation_stops_all_loops` and `hangs/one_read_only_disk_fails_every_loop`.
- **Cause:** the program went by the system's error code, and took a missing file for an executable that was not cached. And one node's fault kept the others from being sent the executable.
- **Fix:** the node gives every failure to start as its own, in one place. The executable is sent whatever another node has answered.
- **Tests:** the cases.
- **Again:** by reading, a loop still tried the node every 2 s, a node with no place for another worker failed the loop, and a worker that died as it started was blamed on the body.
- **Second fix:** a start ends only when the worker answers, or after 2 s, and every failure before that has the reason `kCannotStart`. The program passes the node over until a trial in the background has started a worker there. `tarn status` gives the node's latest failure.
- **Its tests:** `Decisions.ANodeThatCannotStartAWorker...` and the two after it, `SupervisorTest.ShowsThatAWorkerEnded...`, and four more of `faults.Fault/Lasting`.
- **Cost:** a mended node may be left unused for 8 s, and each trial may send it the executable.
- **Open:** a node whose workers die only once they have work is passed over for 60 s, and then costs the next loop two tries. Only work can show that it is mended, and the body may be to blame.
  `Decisions.ANodeWhoseWorkersKeepDyingIsExpectedToBeUsedAgainUnproven` shows it in simulated time.
- **Not chosen:** a verdict for the whole cluster, as a node may lack only one program's library.
