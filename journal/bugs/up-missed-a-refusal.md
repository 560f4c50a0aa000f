# `tarn up` did not notice that running nodes refused it

**Showed:** `operate/up_misses_a_refusal`. It waited 30 s and left its node running beside nodes of another version or key.

**Cause:** once any node has let a process in, one that refuses counts as down, so that it stops no program. `tarn up` then saw
no refusal.

**Fix:** such a failure still says that it is a refusal (`net/refusal.hpp`), and `tarn up` heeds that.

**Test:** the case. **Cost:** none.
