# Recording where a run's time goes

## The problem

A pause of one node turned a stencil of 0.6 s into 7.1 s, and no log said so. On 128 machines we could not tell what the
nightly run waited for. The report had to be asked for beforehand, named no machine, and divided fused loops' time equally.

## Measuring

| option | verdict |
|---|---|
| Read the thread's processor clock around each piece. | Not built. It is a system call in the hottest path, and says nothing of why a thread sleeps. |
| Sample every thread 50 times a second, from the worker's loop. | Chosen. Bodies pay nothing, and a sleep pays two reads of the clock. |
| Send time series, and cut them at the 90% mark in the program. | Not built: 2 KB from each machine in each round. The last tenth's own split is scaled instead. |

Computing and the wait for a core are the kernel's exact counts, and samples only divide the rest. A late sample in which
the process used no processor is a stop, so a pause is measured and not inferred. A machine in a loop that ships work
finishes only when the slowest has, so each also says how long it rested. On 70 local nodes all were done after 7.67 s,
but nine tenths had been busy for under 2.23 s.

**A wrong guess.** Times travelled as ages, so that no clocks need agree. But a save's reply waits unopened in the tree of
nodes for its slowest neighbour. On 400 machines the last three of each save were therefore neighbours, with 80 to 95% of
their time put down to a late order. The program now learns each worker's clock from its quickest reply. That cure has a
unit test, and has not been run on many machines.

## Keeping

A log of lines would need rotation, and a reader that copes with gaps. Instead a run is one bounded document, which is sent
whole every second or few to the catalog's three nodes. A lost message then costs nothing, and the program has those
connections already. Nothing is synced. The catalog's own log was ruled out, as records must never delay a step.

## Naming a machine

Each machine's loss is its excess over the median machine in one use of time. Losses are signed and summed over the run,
so that chance cancels. Being last is no evidence, as the engine moves work away from slow machines. These went wrong first:

| seen | cause | cure |
|---|---|---|
| A core that was 60% stolen was called a pause of 0.4 s. | Any pause came first. | It must be a quarter of the other loss. |
| A lone Dask task was called slow cores. | Its thread waits for an interpreter, and the median machine had no work. | Blocked time counts only as far as the host stole it, and idle machines are left out of the median. |
| A rival was called slow cores, and slow cores were missed. | The step left the node out within seconds, and the evidence lay in the try that was thrown away. | Such tries are weighed, and a loss is judged by the time for which the machine had work. |

A silent node is asked afterwards where it was, which tells a pause from a restart. A refused connection means a kill.

## Results

`./run bench explain --nodes 8`, with a core for each node and the data in memory, on a machine that was otherwise busy.
These are single runs, and the rules were changed between them as above. The last run of each case was right: calm, pause,
kill, slow cores, slow disk, slow link and rival. The disk and the link were last run before the last cure.

With 16 nodes on nine cores, calm, pause and kill were right. The slow disk was named too, but beside seven nodes that the
cluster's own judge had set aside for other programs on their cores, while the machine was overloaded. The other three cases
have not been run on 16 nodes, and none on an idle machine.

In `perf`'s samples of a nightly run on three nodes, with all their processes, recording had 0.4%. That leaves out the
kernel's cost of waking for each sample.
