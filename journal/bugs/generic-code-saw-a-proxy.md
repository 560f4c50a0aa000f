# Generic code saw a proxy's type

**Showed** as an epsilon of 0 in `tarn::lanes` (`bodies/lanes_limits`), and as a helper that found no NaN in an array of floats
(`bodies/generic_helper`).

**Cause.** The standard traits knew nothing of `Element` or of a pack of lanes.

**Fix.** `std::numeric_limits` and the arithmetic traits give the number's answers for both, and `std::is_same` does for a pack. A helper that
then uses its element more than once, or by name, does not compile.

**Tests.** The cases, and `bodies/lanes_traits`.

**Still open.** `sizeof`, an overload or specialisation for `float`, and `std::is_same` of an element (`bodies/size_of_a_proxy`). We tried the
last, and `std::map::emplace` of an element no longer compiled.
