# `collect` refused a struct that has an optional

It came in with the refusal of views and pointers, and was found before a release.

**Showed:** `bodies/collect_optional_member` did not compile.

**Cause:** the test for pointers, a `bit_cast` in a constant expression, also rejects unions.

**Fix:** pointers and views are refused by their traits, and structs by `refuse_hidden_pointers`. **Test:** the case.

**Cost:** a pointer in a struct that also has an array of `char` was not seen, as in 0.2.0, until [later](collect-pointer-beside-text.md).
