# Quotas missed attributes and small blocks

**Showed** as `operate/attributes_fill_catalog` and `operate/small_blocks_pass_quota`. **Found by** the review of 0.2.0.

**Cause.** A quota counted elements alone, the catalog's 256 MiB were one pool, and a listing of over 32 MiB was refused.

**Fix.** `catalog::Usage` adds descriptions, and the rest of a page for each small block. Every edit that describes an array is judged by it, and is
refused only if it adds to it. Users with no quota share the catalog as they do a node's places for workers. Long listings come in parts.
Entries of format 3 are replayed by their own rule.

**Tests.** The cases, and `catalog.Quotas`.

**Cost.** A user who was just within a quota may now be over it, and can then only read, write, rename and remove. One user may have 192 MiB of attributes, where it was 256.
The reply to `List` has changed.

**Tried.** Counting the extras from the first byte would refuse two arrays of 1 MiB under a quota of 2 MiB, so the first 1 MiB is free.
