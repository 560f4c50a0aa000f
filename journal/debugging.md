# Debugging a body

A body's output went to `/dev/null`, a failed `assert` was "signal 6", and no breakpoint fired, as bodies run in other
processes. A program built with `-fsanitize=address` killed its workers.

## Where to run a body for gdb

| option | |
|---|---|
| attach gdb to a worker | reasoned only. It is confined, may be on another machine, and takes a SIGSEGV for each watched page |
| a worker inside the caller | reasoned only. Fibers, protected pages and signal handlers would be in the way of gdb and the sanitizers |
| **a plain loop over the kernel's rows** | chosen. It reads through the step's cache, and hands its writes over as one operation with their iterations' numbers, so the homes settle rival assignments and sums as they always do |

The workers are then the stock ones that Python uses, so a sanitized executable never runs on a node. Ten million
iterations, filled and then summed, take 2.3 to 2.4 s against 0.13 to 0.37 s. `TARN_SERIAL` stays: it tests the serial path of workers.

The random programs, run this way against their model, found a mistake at once. A single `on` takes a snapshot of one
group, and widens it when a worker reports a read outside. The caller's own reads have no such report, so the call
was retried for a minute. Such loops now take the whole snapshot.

## Output

A file would grow without bound, and one of fixed size would make `printf` fail. So stdout and stderr are pipes, and a
thread keeps the first 64 KiB. Nodes quote a dead worker's last words, so stderr is passed on to them too.

## Backtraces

The worker sends offsets, and the caller runs `addr2line`. Workers can start no programs, and a body is nearly always
inlined, which `backtrace_symbols` can't see. A write to a static is a crash too, so only the failure that is reported is
worth naming.

A thread that a body started can't be unwound, and the body may be waiting for it in any way. Ending only that thread
would free a `join`, but not a wait for a promise. It signals the body's thread instead, and sleeps until the worker is
replaced.

## The finer rules, as of 0.6.0

### Backtraces and output

These add to [program/debugging](../docs/program/debugging.md).

- A backtrace has up to 16 frames. A loop's output is grouped by worker, and the 64 KiB that are shown of each stream are the
  first.
