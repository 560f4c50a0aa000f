# The nightly run's budget

## The problem

At 9c2dd48 the medium run on 16 nodes of one thread was about as fast as expert MPI. The aim was 1.5 times both. A study found that the
processors are the limit, that messages take 22% of their time, and that a fifth of it is idle.

All figures here are from four cores of an AMD EPYC of family 26, with AVX-512, whose other cores were busy. Its speed changed by a third within minutes, so
options were run in turn, and are compared by their *load*: all the cores' time, idle time included, for each second of bodies. That leaves out
other programs and the clearing of pages, and the medians of one option differ by about 0.03. Unless a table says otherwise, a run is 512 x 1280 on four nodes, a fifth of the medium size.

## The budget

These are core-seconds of the medium run with its 16 nodes on those four cores, from one profile of each. The second has staged bodies and
packed records as well as what this page describes, but not deferred steps. The floor is an **estimate**, for 3.7 GHz and two vector additions a cycle.

| | 9c2dd48 | now | floor | what sets the floor |
|---|---|---|---|---|
| fill | 0.4 | 0.2 | 0.2 | writing 0.84 GB |
| sweeps | 4.1 | 3.0 | 0.9 | six additions an update |
| lookups | 9.3 | 5.1 | 0.5 | the hashes, and three scattered accesses |
| columns | 2.6 | 1.8 | 0.5 | three additions a step |
| patches | 2.7 | 2.9 | 0.5 | 64 KiB a call, from the second-level cache |
| reductions | 2.0 | 1.0 | 0.3 | reading the field |
| encoding | 1.6 | 1.7 | 0.5 | the predictors, and reading the field |
| workers' loops | 4.2 | 3.9 | 0.6 | two copies of each byte |
| nodes' loops | 3.5 | 2.8 | 0.8 | the same |
| disk threads | 1.4 | 1.2 | 0.2 | a checksum |
| the caller, and confining workers | 0.5 | 0.4 | | |
| **all of those** | **32.3** | **24.0** | **5.0** | |
| clearing pages | 5.4 | 2.5 | 0.2 | two fields |

Clearing pages took from 0.1 to 6 core-seconds for the same program, as the host takes free memory back, so its fall is no gain. With a core for each node,
idle time is another 11 to 18% of a run. About half of that is the start and the end: 20 ms to create the arrays, 22 ms of a core to start each worker, and 25 to 30 ms for the last save.
`tarn-confine` now loads 12 libraries for 27, and the search for a program's libraries reads each one's names once. By the profile those were about 4 and 2 ms of the 22.

**Twice MPI** means about 1.7 s on the 16 cores of family 25 where MPI takes 3.4, and where Tarn took 3.09 with staged bodies but none of this page's changes. So 45% of that time would have to go,
and no one part is as large. By the table it needs lookups, patches and sweeps each within twice their floors (7 core-seconds), and the two loops' time halved (3). The disk must also take Tarn's 4.5 GB in
that time, at 2.6 GB/s. On a disk so slow that it bounds both, the ratio is that of their bytes, 2.6.

## What a run sends

Before records were packed, the medium run sent 96,000 messages.

| | messages, each with a reply | MB |
|---|---|---|
| parcels | 16,700 | 1,596 |
| blobs, from a worker to its node | 4,600 | 1,491 |
| blobs, between nodes | 9,200 | 2,983 |
| halos, of which a fifth go through the nodes | 1,800 | 544 |
| copies of blocks | 365 | 383 |

The kernel's copies are an eighth of the loops' time. A third is the rest of its work for sockets, and half is switching threads and Tarn's own code, which runs cold after each wake-up
and has no function above 4%. So no one copy is worth much. Three were removed, as they lay on a worker's event loop, which all its threads share: a blob is summed by the thread
that encodes it, a copy of a block stays in the buffer that it came in, and a worker of four threads or more packs halos on other threads. None shows in the time of nodes of one thread.

## Waiting

Linux lets a busy thread finish a slice of about 3 ms, even an encoder of the lowest priority, before a loop that has woken gets the core. These are medians of five runs, in two series.

| option | load | idle core-seconds | |
|---|---|---|---|
| as it was | 1.84, 1.83 | 1.21, 1.21 | |
| bodies yield every 0.3 ms | 1.81 | 1.17 | the encoder takes the core, and keeps it |
| encoders yield after each block | 1.82 | 1.04 | |
| **both yield** | 1.76 | 0.80 | kept |
| both, and workers' loops never preempt (`SCHED_BATCH`) | 1.75, 1.76 | 0.85, 0.84 | no better |
| that, with encoders in the idle class | 1.77 | 0.85 | no better |
| `SCHED_BATCH`, both yield, and socket buffers of 4 MiB | 1.75 | 0.73 | no better |
| encoders yield, and **Reno on loopback** in place of BBR | 1.73 | 0.89 | kept |
| `SCHED_BATCH`, both yield, Reno and large buffers | 1.72 | 0.70 | |
| that, and **nodes sleep until a frame has come** (`SO_RCVLOWAT`) | 1.69 | 0.81 | kept: nodes' loops took 0.51 for 0.54 |
| in place of that sleep, nodes' loops never preempt | 1.69 | 0.96 | other programs' requests would wait |

The last three differences are within the noise. Sleeping through a frame was kept because a real link delivers one in many more pieces, which was not measured. As it landed,
the load fell from 1.82 to 1.74, and with three nodes of four threads on the four cores from 1.76 to 1.69.
Reno helps only a cluster on one machine whose default is BBR, and MPI's sockets still use that default.

A yield can cost the rest of a slice. So a thread that runs bodies makes none for a while if one kept it away for over 1.5 ms.

Threads that run bodies are bound to a core each only while they sleep, so that they wake apart, and bodies' own threads and the kernel's balancing still have every core. The study's trial bound them for good, and gained
from nothing to a sixth. **This form was not timed on cores of a node's own**, nor were three nodes of ten threads against 30 of one.

## Halos and copies between machines

Between machines they are now encoded, always. Encoding and decoding take 4 to 8 ns a value and save about 5 bytes, which cost 6 ns in sockets and TLS. So even a fast link loses little, and
there is no need to judge its speed, which the cost model [misjudges behind a save](separate-machines.md). On one machine they stay raw. These are MB between four nodes that were said to be on four machines:

| | raw | encoded |
|---|---|---|
| halos | 84 | 41 |
| copies of blocks | 214 | 88 |
| blobs, for comparison | 597 | 597 |

The time that this saves on real links was not measured.

## Not built

| idea | why not |
|---|---|
| our own TLS records, with fewer copies | OpenSSL 3.0 encrypts 4.2 GB/s here, so the cipher is the larger cost. The cure is a library that uses VAES |
| starting workers while arrays are created | 20 ms, but a program that only creates an array would start a worker on every node |
| freeing a stencil's old blocks as its tiles end | a quarter fewer pages to clear. The workspace can't yet drop part of a version |
| a smaller encoding | [the models](encoding.md) gain a tenth at most, for several times the arithmetic |
