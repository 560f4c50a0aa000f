# An exclusive step lost its locks beside a bad link, on a starved machine

This is open.

- **Showed:** `faults.Faults.OfLinksBreakNoPromise` failed once in eight runs: a step said that it had lost its locks, though its caller was never cut off
  from all nodes. Nothing was written. That run shared four cores with clusters of 200 and 70 nodes and a build, and calls took up to 55 s.
- **Found by:** the fault test.
- **Cause:** not confirmed. During the step one node took no new connections, and then another was cut from callers. Locks last 3 s, so going round a cut must take
  under 2 s, and on a busy machine a process waits up to four times longer before it goes round. Starvation alone might also do it.
- **Fix:** none. The test and its checker are unchanged.
- **Tests:** only that one, rarely.
