# A fault in a function for `lanes` ended the worker

**Showed** as workers that kept ending over a global of 2 MiB (`bodies/lanes_large_global`).

**Found by** the review of 0.2.0.

**Cause.** A batch ran on the scheduler's stack, where no fault can be recovered from.

**Fix.** It runs on a fiber. If that fails, each iteration makes its own call, and fails with its own index.

**Tests.** The case.

**Cost.** A fiber's start for each 64 calls.
