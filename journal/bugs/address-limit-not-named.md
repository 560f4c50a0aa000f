# A low `ulimit -v` was not named

**Showed** as workers that kept aborting, or a body's `std::bad_alloc` (`manual/address_limit_is_named`).

**Found by** the review of 0.2.0.

**Cause.** Each thread reserves a stack, a guard and an arena, which the limit counts though they take no memory.

**Fix.** Both messages give the node's limit, if it has one.

**Tests.** The case.

**Cost.** None.
