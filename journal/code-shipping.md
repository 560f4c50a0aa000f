# Shipping code, and where blocks live

## Problem

A user's compiled lambda must run on other machines, with no rebuilding of nodes, and a body that crashes
must harm nobody else.

## Naming a body

| option | verdict |
|---|---|
| register each lambda from a static initialiser | not built. The order of registration is the ID, or else a type's name is, and lambdas in two files can share a name |
| **the offset of a constant `Kernel` in the executable** | chosen. Workers are the same executable, so there is nothing to register. A kernel in a shared library is named by that library's build ID, which also refuses a different build |

Tarn itself is a shared library, so the executable's writable data is the user's alone. That is what makes
[changed globals](globals.md) findable. It also keeps the first program's compile at 2.5 s, and the file that
is shipped small.

## Shared memory, which we did not use

The plan was for a node to hold decoded blocks in shared memory, and for workers to map them. We keep decoded
blocks in each worker's private memory, and nodes hold only encoded blobs. This was reasoned, not measured
against the other design:

- A step's unsaved blocks have to be writable by the worker anyway. After the commit they *are* the saved
  version, so a program that goes on from its own output never decodes, and its node never sees raw values.
- Anonymous memory can have huge pages where shared memory can't (our test machines have them off for shmem),
  and scattered reads depend on them.
- No allocator has to be shared with a process that may crash.

It costs three things. Twenty programs reading one array decode and hold it twenty times. A new program starts
cold. And traffic between workers passes through both nodes, three socket hops where shared buffers would need
one: nodes and workers' I/O threads took 24 of the 92 busy core-seconds in a medium nightly run.

## One way to recover

We expected separate code for a dead node, a lost snapshot and merging `+=` with another program's. All three
are a new workspace and a replay of the step's launches. The price is that a node's death repeats the whole
unsaved step rather than that node's part, and that two programs adding to one block take turns.

## What went wrong

The first run on a cluster crashed in every `on` that never suspended. A batch moved its table of offsets into
its reply, the table's size was also its count of calls, and so a finished batch looked unstarted. Calls that
suspended hid it, because they ended after the loop that starts calls had left.
