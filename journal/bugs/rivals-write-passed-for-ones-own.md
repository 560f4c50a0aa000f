# A rival's write passed for the thread's own

- **Found by** reading, and then reproduced.
- **Showed:** a program computed a result from an array, and wrote an element while another program wrote a second. Replacing the array with the result then dropped that write. So did any later write, if the result was part of a formula.
- **Cause:** after its own write, a thread claimed the array anew, whatever had changed. Formulas kept the origin that it had waived.
- **Fix:** the write is a step, and the old claim must hold but for that commit. A waived origin leads to its successor.
- **Tests:** `test_a_rivals_write_is_not_taken_for_ones_own`.
- **Cost:** while a thread holds such a result, each of its writes to that array is a step, with two more checks. That was not timed.
- **Lost on paper:** a lock. It ends with the commit, before the new claim is made.
