# `pow` differs from a plain program's if its exponent is 2 or -1 at run time

**Showed** in about one value of a thousand (`bodies/library_mathematics`). **Found by** the review of 0.2.0.

**Cause.** So that all versions of a body agree with each other and with `main`, the exponent is tested at run time. g++ multiplies only
if it knows the exponent, so plain builds differ among themselves for a constant one, but not for one that is read at run time.

**Fix.** Before any optimisation, each plugin multiplies or divides where the call itself has that exponent. All other calls reach the library. Earlier attempts, in the table, had only the header.

**Tests.** `engine/square_by_pow_has_another_last_bit`, with both compilers. `bodies/library_mathematics` required the product, and now requires the library's bits.

**Cost.** An exponent of 2 that comes through a variable or a helper now takes a call, and its last bit can differ from 0.4.0's. It is that of a plain program without optimisation.

| attempt | what came of it |
|---|---|
| multiply only if the exponent is known after inlining and before unrolling, when `__builtin_object_size` is settled | built and undone. The case passed, and versions agreed. But a body has its helpers inlined, so it knew exponents that `main` did not, and the two differed. A tester (model) of the fix found that (`bodies/power_in_a_helper`), and `Numbers.DoNotDependOnWhichArgumentsTheCompilerKnows` forbids it |
| `__builtin_constant_p` | reasoned only. It is settled after unrolling, in which versions differ |
| always call the library | tried on the header alone. An exponent that is read at run time then gives the plain program's bits. But `pow(x, 2)` as written differs from a plain `-O3` build, and so from 0.2.0, in 80 of 100,000 values. That moves the bug to the commoner form |
| multiply only if the exponent is a constant in the call as written. g++'s first pass over object sizes sees which member of a union a pointer names, and then forgets it, which settles the choice before any inlining | landed and undone. All three tests passed, and so did drawn bodies. But it needs `pow` to be `always_inline`, and then g++ won't work it out within a function: `constexpr double c = std::pow(10, 3);` no longer compiled there. A tester (model) of the fix found that (`bodies/constant_power`). Nor did a call from a function with `target("arch=...")` |
| the same, with `pow` defined as an ordinary `constexpr` function under another symbol | built. That compiles, but a program that passes `pow` by pointer then fails to at `-O1`, and `std::pow` of two floats is out of reach. A last bit is not worth breaking programs for |
