# Shipped calls with large results failed their loop

**Showed** as `stress/shipped_results_overflow_message`: 48 calls of `on` that each returned 40 MB failed with "a message of
1280001245 bytes is over the limit" if they were shipped, and succeeded if they fetched.

**Cause.** A batch was sized by earlier results, and all its results came back in one message.

**Fix.** Each call says how large a result is expected, and a reply may take twice that and 1 MiB more. The rest are declined, and
their callers make them in place. That is safe because a shipped call has no effect but its reply. It also bounds a caller's memory, which
answering in parts would not have: all the parts would still have come at once.

**Tests.** The case, and the scenario `Calls.GiveLargeResultsAndWriteOnce` (nested calls, and writes).

**Cost.** One call in such a batch runs twice, and the others fetch, even under `TARN_POLICY=ship`. The record of a call has another
field; only copies of one executable exchange it.
