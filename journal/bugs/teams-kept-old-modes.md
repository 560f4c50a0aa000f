# A team rounded as an earlier loop had

**Showed** as two values for one call within a loop, after `main` had changed the rounding mode.

**Found by** a tester (model) of the fix for openmp-teams-and-arrays.

**Cause.** libgomp's threads keep the modes that they were started with, and only some of a worker's threads have a pool yet.

**Fix.** Each takes the body's modes as it enters a region.

**Tests.** `bodies/openmp_team_rounds_alike`.

**Cost.** None.
