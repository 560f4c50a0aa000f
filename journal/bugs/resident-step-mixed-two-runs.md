# A resident step saved a copy that differed from its source

- **Found by:** an independent test, minutes after resident steps became the default. No release had it.
- **Showed:** a launched loop wrote an array from a clock, resident loops copied it, and a worker was lost before the save. The two arrays were saved with different values.
- **Cause:** the replay ran the first loop again, and drew other values. The copy was replayed as the plain values that the program had sent back. The design took every launch to repeat itself.
- **Fix:** a step keeps the arrays to which a replay may give other values, and never fetches one. They are those written by a body that is not known to be pure, or by one that has read such an array.
  A step inherits them from the unsaved steps beneath it.
- **Rejected:** sending the source back too, which would miss other arrays of the same loop; and a conflict after a replay that differs, which an exclusive step must not have.
- **Cost:** an impure loop keeps later loops over its arrays on the workers until the step ends, even if it would repeat itself.
- **Tests:** `engine/resident_step_mixes_two_runs_of_a_loop`, and `Resident.WhatComesOfABodyThatDoesNotRepeatItselfIsComputedAgainWithIt`.
- **Why no test saw it:** every body in the fault test and the drawn bodies repeats itself, as their checkers need that.

The same test found that a step which had reopened an array, after another thread extended it, read the old values until it failed. A read by another handle now sends the changes back first, and so fails at once.
