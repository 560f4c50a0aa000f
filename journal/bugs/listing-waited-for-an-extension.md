# `tarn ls` failed while one array's extension was in doubt

- **Showed:** `store/listing_waits_for_an_extension`. Release 0.2.0 listed the arrays then.
- **Found by:** a tester (model) of the fix for extensions.
- **Cause:** a listing asked each claim's group for its outcome, and failed if one didn't answer.
- **Fix:** such an array is listed as it was, and marked `may_be_longer`. To give its old length unmarked would be a stale answer.
- **Tests:** the case.
- **Cost:** that listing takes 3 s. `Description` has one more member.
- **Tried:** nothing else.
