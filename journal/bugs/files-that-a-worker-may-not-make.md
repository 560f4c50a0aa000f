# tmpfile crashed a body, and copy_file failed without a cause

**Showed** as a crash at address 0, and as `EPERM`, which a body that passes an `error_code` never reports. **Found by** a tester (model) of the
fix for the process's state.

**Cause.** The C library's `tmpfile` uses `/tmp`, where a worker may not write. `copy_file` calls `fchmod`, which the worker's filter denies
because Landlock doesn't confine it.

**Fix.** A body's `tmpfile` is made in its worker's folder. A denied `chmod` or its like fails the loop, and says what to do.

**Test.** `bodies/nameless_files`.

**Cost.** A body that set permissions and ignored the failure now fails.

**Tried.** Nothing else was built. To pretend that `fchmod` had worked would leave the copy unreadable, as it is created write-only.
