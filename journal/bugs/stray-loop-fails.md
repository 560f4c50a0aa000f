# A loop that strayed from its guessed snapshot failed

**Showed as** `stress/read_outside_snapshot`: "a read lies outside the snapshot" from a correct loop's second run.

**Cause.** Only the worker that strayed said which group it needed. Its peers passed on the bare status, and if
theirs came first, the caller took it for a removed array.

**Fix.** The status itself says that a launch has strayed (`worker/stray.hpp`). Without the group, the next snapshot takes in all.

**Test.** The case. **Cost.** None.
