# The catalog removed arrays by their name and a wall clock

**Showed as** `hidden_name_is_deleted`, `reserved_name_is_deleted` and `clock_ahead_removes_running_work`. A caller whose clock was
a day slow was also refused as expired.

**Cause.** Any name under `.pending/` or `.coordinates/` was taken for the library's, and ages compared one leader's clock with another's.
A session was born by its caller's clock.

**Fix.** The library refuses those prefixes, and the catalog takes only a prefix with a token for the library's, so users' arrays are
kept and listed. Ages are counted in logged ticks, and those of an older catalog start again. A session is born no earlier than a node's time.

**Tests.** The first two cases, `catalog.HiddenArrays`, `files.test_release`, and `store.Ages`, which replaces the third.

**Cost.** A log entry every 30 s while something ages. Time in which the cluster is down doesn't count, so leftovers last longer.
