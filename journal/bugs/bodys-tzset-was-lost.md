# A parallel body's `tzset` did not reach `main`

- **Found by:** an independent test of the manual's caveats.
- **Showed:** `engine/bodys_tzset_is_lost`.
- **Cause:** only the workers' C libraries read the new zone.
- **Fix:** a body that makes the C library read a `TZ` which `main` left unread runs in the program. That covers `mktime` and `strftime` too.
- **Tests:** the case. `bodies/zone_without_tzset` required such a loop to stay parallel, and now requires `main` to have the zone.
- **Cost:** that one loop is serial.
