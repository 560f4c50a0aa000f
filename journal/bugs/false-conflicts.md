# A step conflicted over what it had not read

**Showed** in `loops/false_conflicts`.

**Found by** the review of 0.2.0.

**Cause.** Blocks that were read ahead counted as read. A `double` that no float equals was added by a read and an exchange.

**Fix.** A cached block counts when it is first used, and is fetched again if the snapshot has changed by then. Such a `double` waits with
the step's other later terms.

**Tests.** The case.

**Cost.** None. A `long double` that the element can't hold is still added by a read.
