# Lean launches

## Bytes among many nodes

**Problem.** At 400 nodes a workspace's first launch sent 11 MB, and an open step's renewals 10 MB a second. Both told every node of every group.

| option | verdict |
|---|---|
| a map's version, and exceptions | homes follow leaders, which the map doesn't name, and a worker may lack that version. The snapshot's indices would remain |
| tell each node only its own groups | a stand-in needs another's indices, and a tree can't share unlike messages. A lease would miss a replica that has just moved |
| **differences, and zstd** | no state on either side |
| **renew a list of snapshots by its number** | a node that has forgotten it says so, and is sent it at once. The gate fills it in, so rights are checked as before |

| a node's launch among 400, without its job, in bytes | before | after |
|---|---|---|
| a workspace's first, with indices that differ by up to 60,000 | 21,449 | 2,704; 3,184 before like bytes of the indices were put together |
| a later one | 8,625 | 625 |

A renewal's payload is 42 bytes at any size, from 12 bytes a group. The first after each new snapshot is as large as before.

On 100 live nodes, all bytes on loopback, with TCP's headers, replies and Raft's heartbeats. The builds differ in other changes too.

| kB | 0.3.0 | now |
|---|---|---|
| a snapshot and a first launch | 819 | 446 |
| a later launch | 361 | 161 |
| a second of an open step, beyond one of an idle program | 377 | 240 |

On 200 live nodes in namespaces, these are frames between machines, with their replies and relays, from one run on eight overloaded cores.

| | kB | estimated for 400 | aim |
|---|---|---|---|
| a first launch, from the tree's inner nodes on | 762 | 2,500 | 1,500 |
| a later launch | 486 | 1,200 | 1,500 |
| the plans and censuses that followed it, as workers were slow | 779 | | |
| a second of renewals, with half of the tree's own messages | 168 | 340 | 300 |

400 nodes served on those cores and ran six loops, but too slowly to be counted. Two other costs showed. The catalog's leader sends the whole map again to each node that missed a probe, which
came to 2 to 60 MB a second. And the first timing of links sent 2 GB in two seconds.

## A tiny launch

The aim is 200 µs on four nodes, from 600, and it is **missed**. Sealing a body's captures took four changes to a worker's address space, and a quarter of its loop's time.
A worker now keeps the latest 32 small states for launches that repeat them. The caller no longer walks its stack at each allocation while it waits.

On a machine whose load average was about 100, three runs of each in turn: the best batch took 331, 419 and 390 µs, against 510, 435 and 416 for 0.3.0. The medians were 645 to 852,
against 735 to 878. The two changes were not timed apart. Most of what remains is sockets and the waking of threads, so the next step is to run a small launch on the thread that receives it.
