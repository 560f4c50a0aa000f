# Unchanged globals counted again for each loop of a step

**Showed** as a refusal of 300 small loops beside a table of 4 MB (`loops/globals_count_for_every_loop`).

**Found by** the review of 0.2.0.

**Cause.** Each kept loop had its own copy.

**Fix.** A step keeps them in parts of 32 KiB, and shares each with the loop before unless it has changed.

**Tests.** The case.

**Cost.** One more comparison of the globals for each loop of a step.
