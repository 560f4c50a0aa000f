# Two measures of processor time were too high

**Showed** by reading. They cost only time.

**Found by** the review of 0.2.0.

**Cause.** `Reporter::time_iterations` counted from the worker's start once a loop awaited calls. The segments' watchdog counted idle
polling as the body's work.

**Fix.** The first counts from the launch's start, and the second leaves the polling out.

**Tests.** None: neither changes a result, and both depend on timing.

**Cost.** None.
