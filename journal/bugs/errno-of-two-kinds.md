# errno could hold the earlier of EDOM and ERANGE

**Showed** in `bodies/errno_of_two_kinds`.

**Found by** a tester (model) of the fix for `errno`.

**Cause.** It was looked at only when a fiber ended, after many iterations in no fixed order. A shipped call's was put down to
iteration 0.

**Fix.** It is tested after each iteration, and a shipped call's comes back with its result.

**Tests.** The case, and `bodies/errno_by_any_route`.

**Cost.** Two loads for each iteration that is not dense, and a call for each that sets it.

**Tried.** A stencil's loops could not be vectorised with such a test. See [errno-after-a-stencil.md](errno-after-a-stencil.md).
