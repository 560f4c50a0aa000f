# A mode that was set and reset within a row went unnoticed

**Showed** as subnormals that were not flushed (`bodies/mxcsr_modes`).

**Cause.** Where the program can set modes without a call, the register was read only after each row.

**Fix.** It is read after each iteration. **Test.** The case.

**Cost.** A call for each iteration that is not dense, in such programs only. Not measured.
