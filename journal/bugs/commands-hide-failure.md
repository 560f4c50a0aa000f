# Commands aborted, or hid a failure

**Showed as** `operate/commands_abort_or_hide_failure`: SIGABRT in a deleted working folder or on another account's cluster, and exit code 0 with the output lost.

**Cause.** Exceptions from `std::filesystem` and fmt were not caught, and nobody checked the standard output.

**Fix.** Each `main` catches them, and checks its output before it succeeds. An absolute path needs no working folder.

**Test.** The case. **Cost.** None.
