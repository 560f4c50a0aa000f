# Use before `main` was not refused

**Showed** as loops that blamed a shared library (`manual/use_before_main`).

**Found by** the review of 0.2.0.

**Cause.** Only workers made the check. The caller connected as a program without an executable.

**Fix.** The caller makes it too.

**Tests.** The case.

**Cost.** A program that opened arrays before `main`, against the manual, and ran no loop now stops.
