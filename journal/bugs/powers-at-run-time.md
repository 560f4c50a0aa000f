# `pow` differed from a plain program's if its exponent was 2 or -1 at run time

**Showed** in about one value of a thousand (`bodies/library_mathematics`). **Found by** the review of 0.2.0.

**Cause.** So that all versions of a body agreed with each other and with `main`, the exponent was tested at run time. g++ multiplies only
if it knows the exponent, so plain builds differ among themselves for a constant one, but not for one that is read at run time.

**Fix.** `detail/powers.hpp` multiplies or divides only if the exponent is a constant in the call as written, and otherwise calls the library.
The first are an optimised plain build's bits, and the second an unoptimised one's. The choice is made in the function that holds the call,
before that is inlined anywhere. g++'s first pass over object sizes sees which member of a union a pointer names, and its first propagation
of constants then turns both members into one address, so no later knowledge can change the choice. If another g++ should see less, it
calls the library.

A helper that is passed a constant gives the library's value of `tanh` and the like, as at `-O0`. That is unchanged.

**Tests.** The case, `bodies/powers_as_written`, `bodies/power_in_a_helper` and `Numbers.DoNotDependOnWhichArgumentsTheCompilerKnows`.

**Cost.** An exponent of 2 in a variable costs a call, and its loop is not vectorised. `pow` is now `always_inline`, so a function with
`target("arch=...")` can't call it. It was checked with g++ 12.2 only, from `-O0` to `-O3`.

| tried | what came of it |
|---|---|
| multiply only if the exponent is known after inlining and before unrolling | built and undone. A body has its helpers inlined, so it knew exponents that `main` did not, and the two differed. A tester (model) of the fix found that |
| `__builtin_constant_p` | reasoned only. It is settled after unrolling, in which versions differ |
| always call the library | not built. Every `pow(x, 2)` would lose the bits that the manual of 0.2.0 promises |
