# A resumed loop lost its body's file, or a pending width

- **Found by:** an independent model tester.
- **Showed:** a body left a file in `$TMPDIR`, or a `std::setw`. A calm run makes such a loop serial. After a worker's loss it stayed parallel, and the program had neither.
- **Cause:** both are judged only as a loop ends, as a later iteration may take them away. The iteration was sealed, and the next try never ran it.
- **Fix:** `find_leftover` in `worker/leftovers.hpp` is the one question, for a thread's rest, a launch's end, a seal and the reply to shipped calls. A lot has an end of its own.
- **The same mistake:** by reading, a shipped call's leftover could be sealed by its sender, and the exception flags that it raised were lost if its worker had already answered. The reply now has both.
  No run of 0.6.0 showed the first in two attempts, as the serving thread mostly objects at once, so neither has a case.
- **Left:** by reading, a width that a shipped call leaves on a worker that has already answered is missed, also with no fault.
- **Cost:** a look at the streams' formats for each seal and each batch of calls.
- **Tests:** `loops/resumed_loop_loses_its_bodys_file`, `loops/resumed_loop_forgets_a_pending_width`.
