# Batching reads without help

## Problem

The nightly's lookup makes two dependent remote reads in each of 13 million iterations a cycle. At one round
trip each it would take hours. Hand-written MPI spends about 140 ns of a core on a whole lookup.

Times below are for the medium nightly on 16 nodes of one thread, on 16 cores of an otherwise idle AMD EPYC
with AVX2. "Lookup" is the phase's wall time over four cycles, and includes saving the field, which overlaps it.

## Options

| option | lookup, s | notes |
|---|---|---|
| a fiber with its own stack for each iteration | not built | 16,000 guarded stacks a thread is a quarter of `vm.max_map_count`, and forces a small stack on every body |
| suspend by copying one shared stack (`baseline`, 35b1585) | 4.1 to 4.5 (at 88e0076) | about 500 bytes a waiting read |
| the same, with every later change | 4.51, 4.93, 4.97 | `kMostReplays = 0` on 6c4a460 |
| **abandon and replay where it is safe, else suspend** (6c4a460) | 2.99, 3.07, 3.15 | alternated with the row above |

Suspending runs each body once, but 16,000 waiting stacks are 8 MB a worker, so every suspension and resumption
goes to memory, and fewer would make the batches too small to pay for their messages. Replaying keeps 24 to 56
bytes, so 130,000 can wait, but runs the start of the body three times. Neither can go: a body with a
`std::vector` in it can't be jumped out of, and a chain of 32 reads would be replayed quadratically.

What made replay safe enough to be the default is that the unwinder can say whether a function has any
destructors or handlers. We ask once for each return address, and count allocations to catch a bare `malloc`.

## Copying hot blocks

We expected that copying a block would beat gathering from it once a worker had made about 12,000 reads of it.
It doesn't for scattered reads. A local read of a copy misses the cache alone and takes about 75 ns, while the
owner's gather loop has many misses in flight and takes 13 to 26 ns. With copies, cache misses were half of the
lookup body's time. Now only runs of reads in one block count fully towards a copy. A hot block is instead copied
once, to a worker that all readers pick by hash, and gathered from there.

An early bug made it worse. The cost of a miss was the round trip divided by the iterations waiting, which is
none at the start of a loop, so every worker copied the first blocks that it touched.

## Dense reads in a call

A patch call reads 8,192 elements of one block. A plain loop over a local array takes 1.0 to 1.2 µs. These are
from a loaded AVX-512 machine, so only their order is to be trusted.

| option | µs a call |
|---|---|
| the general access, in a helper that takes the array by reference | 63 (55 instructions a read) |
| calls grouped by block, and helpers inlined with `flatten` | 20 |
| a second version of the body that knows one block and jumps out if it strays | 18 |
| **the same, with one comparison a read** | 4.3 |
| no checks at all, in isolation | 1.0 |

The third row was a surprise: three comparisons made the inner loop too large for g++ to unroll, and it gained
nothing. A flag in thread-local storage did not select the version either, as g++ would not carry it round a
loop. A `const` function does. A branch-free version that reads a wrong element and is thrown away would
vectorise, but a body could index its own memory with that value, so we didn't build it.

## Changes that gained nothing

Three alternated runs each, in seconds over four cycles:

| change | phase | before | after |
|---|---|---|---|
| sort a block's calls by where in it they point | patch | 1.34 to 1.48 | 1.33 to 1.42 |
| twice as many reads in flight, and four times as many writes in a flush | lookup | 2.83 to 3.12 | 2.80 to 3.00 |

## What came next

An abandoned iteration is only an index, so it can be [sent to the block that it missed](visits.md). That is now the
first choice, and the two ways above serve its later reads, and loops that it doesn't suit.

## When a block is copied or prefetched

A block earns a copy once its misses have cost a share of one. Misses count in full if they advance through the block, and
once a quarter of an array's missed blocks have earned copies, the rest earn them sooner. However little the misses seem to cost, a block also earns
a copy once a thread has waited four round trips for it alone, and one more for each 16 KiB of it.

**Prefetching** (`worker/launch/prefetch.cpp`) serves loops that are repeated, such as stencils and sparse products. A worker
remembers, for each kernel and array, up to 262,144 addresses that it gathered. At the array's first miss in the next
launch it asks for them all, and starts no iteration until they come. If under half are used, it forgets them, and waits four times as
many launches before it learns again. Values are never kept between launches.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/loops](../docs/internals/loops.md).

### Calls

`tarn::lanes` suspends its caller until 64 calls of the same function are waiting, or nothing else can run. It then runs
them together in vectors.
