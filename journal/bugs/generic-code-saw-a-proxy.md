# Generic code saw a proxy's type

**Showed** as an epsilon of 0 in `tarn::lanes` (`bodies/lanes_limits`), and as a helper that found no NaN in an array of floats
(`bodies/generic_helper`).

**Cause.** The standard traits knew nothing of `Element` or of a pack of lanes.

**Fix.** `std::numeric_limits` and the arithmetic traits give the number's answers for both, and `std::is_same` does for a pack. A helper that
then uses its element more than once, or by name, does not compile.

**Tests.** The cases, and `bodies/lanes_traits`.

**Left as it is,** and in the reference: `sizeof`, an overload or specialisation for `float`, and `std::is_same` of an element.
`bodies/size_of_a_proxy` requires one answer in `main` and in every layout. We tried the
last, and `std::map::emplace` of an element no longer compiled.

`sizeof` can't be given another answer, so we tried to make such a helper fail to compile. If `a(i)` returns a reference to a temporary,
an element can't be passed by value. But then `[=](Index k) { return a(k); }` doesn't compile either, since both copy the element in the
same way, and a helper that takes `const T&` still sees the proxy. A plain loop over the same array in `main` sees it too, so the answer
does not depend on the layout.

We then gave `Element` a destructor that does not compile if the element was never used. That stopped the case, whose helper looks only at
its argument's type. But a helper that also reads its argument still compiled and saw the proxy, and so did `sizeof(a(k))`, which makes no
element at all. It would have passed the case and left the bug, so it was dropped.

No library can do more. `a(i) = x` and an exact `a(i) += x` need `a(i)` to be of a class. `sizeof` of a complete class always compiles, and
instantiates nothing that could object. To give the class the size of its number would leave a specialisation for `float` just as wrong.
Nor could it have that size: an element of one byte could then tell only 256 places apart.
