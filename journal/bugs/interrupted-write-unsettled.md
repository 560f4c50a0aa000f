# A write that Ctrl-C interrupted could land after later ones

**Showed:** by reading. Python's next call waited for the interrupted write to end, but that could end in `OutcomeUnknown`, which
nobody saw. The write could then be applied after a later one, and undo it.

**Fix:** the IDs of such writes are kept, and each call first settles them. If it can't, it is not made.

**Test:** `test_no_call_is_made_until_an_interrupted_write_is_settled` in `tests/python/test_processes.py`. Without the fix the
second write is sent during the outage.

**Cost:** none outside an outage. **Failed attempts:** none.
