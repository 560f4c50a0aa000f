# A table behind an offset pointer had the worker's contents

**Showed** as zeros for a table kept as `new double[n] - first` (`bodies/offset_global`).

**Cause.** Blocks were found only by following words that point inside them, and a worker has its own block at the same address.

**Fix.** All blocks of initialisers and bodies travel, whether found or not. A loop that changes a static brings back all that its
bodies have left allocated.

**Tests.** The case, and `library.DisguisedPointers`.

**Cost.** What initialisers and serial bodies leak now travels too. To keep a leaky body working, very many such blocks are taken for
leaks, as `docs/internals/globals.md` says; a disguised pointer among those is still missed.
