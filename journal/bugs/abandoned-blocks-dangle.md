# A long chain of disguised pointers dangled

**Showed** as a crash in `main` (`bodies/long_hidden_chain`). **Found by** a tester (model) of the fix for disguised pointers.

**Cause.** Beyond [the limits](hidden-table-among-leaks.md), blocks that looked leaked stayed in the worker, and their addresses were used again.

**Fix.** Their pages are abandoned: no process makes a block there again, and workers make them fault. `main` gets up to 16 MiB of them from each launch, and
never sends them on. If there are more, they fault in `main` too, and a handler names the cause. Those that share a page with a block in use come back, up to 256 KiB of each size.

**Tests.** The case. It now also follows the chain in a later loop, and has chains of over 16 MiB and among blocks that are kept.

**Cost.** `main` grows by what such a loop leaks, as a plain program does. Captures and writes have new fields.

**Tried.** On paper, to bring all back, which would send a leak with every later launch; and to refuse the loop, which would stop bodies that only leak.

**Still open** for more than that among kept blocks (`bodies/hidden_chain_among_kept_blocks`), since only a whole page can be made to fault. We landed a form that
brought 16 MiB of them back and refused the loop beyond. A tester (model) of the fix found that it refused a body which only leaks as it fills a map
(`bodies/leak_among_kept_blocks`), and made smaller leaks five times slower, so it was undone.

Two more were weighed on paper. Giving each call of `new` or `malloc` pages of its own would pass the case, but not a program whose blocks all come from one helper. Running the loop again, with the
blocks that ended as strays placed apart, would be sound only if each run allocates in the same order, and would double the time of every body that leaks so.
