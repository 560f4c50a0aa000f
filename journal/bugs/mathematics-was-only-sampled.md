# Mathematical libraries were compared only by samples

- **Found by:** reading the code.
- **Showed:** with one digit of 2/π changed in the program's `libm`, `sin(1e9)` differed between `main` and a body.
- **Cause:** the samples lie between 0 and 15.
- **Fix:** the library's code and tables are hashed too. Samples still show which variants a processor has chosen.
- **Not chosen:** its build ID, which differs between builds that compute alike.
- **Tests:** `engine/rare_difference_in_mathematics_is_missed`.
- **Cost:** machines whose `libm` has other code are refused even if all results would agree, as is a program with a breakpoint in it.
