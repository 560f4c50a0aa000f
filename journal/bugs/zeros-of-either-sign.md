# fmin of two zeros had either sign

**Showed** in the first half of `bodies/signs_by_version`.

**Cause.** g++ swaps the operands of `fmin` and `fmax` as it likes in each version of a body, and on x86-64 they give the second of two zeros.

**Fix.** They are called under a name that the compiler does not know, as the other mathematical functions are.

**Test.** `bodies/least_of_two_zeros`. **Cost.** None: they were calls already.

**Still open.** Which of two NaNs `+` and `*` give, the case's second half. No option fixes the order of their operands, and making
every stored NaN canonical would change the bits that a plain copy keeps.
