# Running many local nodes

## The problem

Tests start dozens of clusters at once, kill nodes, and leave pid files behind. One machine must also run
1,000 nodes. `tarn up` and `tarn down` must never signal a stranger, start a node twice, or hand two
clusters one port.

## Choices

The options that lost were reasoned about, not measured.

| question | chosen | rejected |
|---|---|---|
| is node K running? | it holds a record lock on its pid file, and `F_GETLK` names the holder | `kill(pid, 0)` is true of zombies and of reused IDs. Matching `/proc/PID/cmdline` breaks when the folder is reached by another path |
| which ports? | random ones outside the ephemeral range, held by a bound socket until the node listens | probing and closing leaves a gap for another `tarn up`. Port 0 gives ephemeral ports, which an outgoing connection may take while the node is down |
| when does a program's own cluster stop? | nodes with a client hold a shared lock on one file | counting each node's own clients stops nodes that a live program has not yet called. A watching process is one more thing that can be killed |
| when does `up` return? | once restarted replicas have caught up | once groups have leaders: a script that then kills another node would stall those groups |

## Measured

On a 32-core AMD EPYC virtual machine that was also running builds:

| nodes | `tarn up`, new | `tarn up`, after `down` | `tarn status` | `tarn down` |
|---|---|---|---|---|
| 3 | 0.06 s | 0.05 s | | 0.02 s |
| 100 | 0.36 s | | | 0.07 s |
| 1,000 | 6.6 s | 8.7 s | 0.28 s | 1.1 s |

Each of the 1,000 idle nodes had 12.5 MiB resident (2.1 MiB with shared pages divided out), two or three
threads, and used 0.29% of a core.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/node](../docs/internals/node.md).

### Local clusters

`tarn up` and `tarn down` find running nodes by the file locks that those hold, and never by a stored process ID, so a
stale file can't make them signal another process.

A copy of a local cluster's folder has the same ID and ports as the original. So the handshake also compares the
folder's device, inode and birth time, and a program reaches only the nodes of its own folder. After every sync, a node
checks that its path still leads to the files that it has open.
