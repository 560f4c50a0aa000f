# A long chain of disguised pointers dangled

**Showed** as a crash in `main` (`bodies/long_hidden_chain`). **Found by** a tester (model) of the fix for disguised pointers.

**Cause.** Beyond [the limits](hidden-table-among-leaks.md), blocks that looked leaked stayed in the worker, and their addresses were used again.

**Fix.** Their pages are abandoned: no process makes a block there again, and workers make them fault. `main` gets up to 16 MiB of them from each launch, and
never sends them on. If there are more, they fault in `main` too, and a handler names the cause. One that shares a page with a block in use comes back.

**Tests.** The case. It now also follows the chain in a later loop, and has chains of over 16 MiB and among blocks that are kept.

**Cost.** `main` grows by what such a loop leaks, as a plain program does. Leaks that lie among kept blocks travel with later launches, and over 16 MiB
of those from one launch fail it. Captures and writes have new fields.

**Tried.** On paper, to bring all back, which would send a leak with every later launch; and to refuse the loop, which would stop bodies that only leak.
