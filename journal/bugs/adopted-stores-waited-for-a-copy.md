# Adopted stores waited for good beside a copy that was not adopted

- **Found by:** the simulator, in one of about 3,000 seeds. No release has the bug.
- **Showed:** a group stayed recovering on all three voters.
- **Cause:** the copy had one more entry, which was not committed. The adopted replicas took it for their floor. Only the copy could have given it to
  them, and it could not catch up before they had.
- **Fix:** adopted replicas take their floor from the intact logs. Those are a majority, so they have whatever was committed.
- **Cost:** none.
- **Test:** `store.Copies.ThatWereAdoptedResumeBesideALongerOneThatWasNot`.
