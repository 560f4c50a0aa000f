# A read waited twice `TARN_WAIT`

- **Found by:** an independent test of recorded requests.
- **Showed:** `hangs/read_waits_twice_its_limit`.
- **Cause:** only a part of each long attempt was counted, to excuse the program's own pauses, but a restarted node holds each attempt while it waits for the catalog.
- **Fix:** such a refusal counts for up to 5 s.
- **Tests:** the case.
- **Cost:** none.
