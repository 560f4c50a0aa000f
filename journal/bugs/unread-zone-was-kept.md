# A zone's file that could not be opened once gave all later bodies UTC

- **Found by:** an independent test of calls.
- **Showed:** `engine/brief_lack_of_descriptors_makes_bodies_utc`.
- **Cause:** any failure to open it counted as its absence, and the answer was kept.
- **Fix:** such a failure fails the loop, and is not kept.
- **Tests:** the case.
- **Cost:** none.
