# `collect` took a pointer in a struct that also had an array of char

**Showed** only by reading the code.

**Found by** the author of the fix for `collect` and optionals.

**Cause.** The test rests on aliasing, and an array of `char` may alias anything.

**Fix.** An aggregate's members are also tried one by one, by initialising them.

**Tests.** `bodies/collect_pointer_beside_text`.

**Cost.** Some compiling.

**A class with constructors** and an array of `char` still hid its pointers, as what neither test could see was accepted. Now a result of `collect`,
`reduce` or `on` must be seen to have none. A third test sees into most classes: no constant can be made by `bit_cast` if it has a pointer. The
tests are `bodies/collected_class_hides_a_pointer` and `bodies/results_hide_no_pointer`.
