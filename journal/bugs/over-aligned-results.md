# Over-aligned results crashed

**Showed** with `-march=native` (`bodies/aligned_results`).

**Found by** the review of 0.2.0.

**Cause.** Their space was aligned to 16 bytes.

**Fix.** It is aligned to the largest power of two that divides the value's size (`execute/value_space.hpp`).

**Tests.** The case.

**Cost.** None.
