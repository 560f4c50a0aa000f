# Thousands of suspended iterations each held their scratch space

**Showed** as `stress/waiting_iterations_scratch`, `bodies/suspended_heap` and `stress/waiting_iterations_writes`: a body that needed
200 KB in a serial loop had its workers killed.

**Cause.** Only stacks counted against the room for suspended iterations, and only when new ones started.

**Fix.** Their heap memory and their writes count too, as do the blocks and values of the pieces that they keep open. An iteration can
also grow after its first wait, when thousands have started. So past twice the room nothing more is suspended, and the thread waits for
each read itself. Holding back the *resumption* of iterations was the other choice. It lost because workers that serve each other's
calls could then deadlock. The pager's measure of the process was too slow for this: 20 ms is 100 MB.

**Tests.** The two cases in `stress`, `stress/iterations_grow_while_waiting` and `stress/waiting_iterations_hold_blocks`.
`bodies/suspended_heap` passed too. It was dropped as it takes 45 s to show what the first shows.

**Cost.** Fewer iterations share a round trip when they are large, down to one. Each allocation in a body asks for its block's size.
Memory from `mmap` is not counted.
