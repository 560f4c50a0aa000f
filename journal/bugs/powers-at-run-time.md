# `pow` differed from a plain program's if its exponent was 2 or -1 at run time

**Showed** in about one value of a thousand (`bodies/library_mathematics`).

**Found by** the review of 0.2.0.

**Cause.** To make all versions of a body agree, the exponent was tested at run time. g++ multiplies only if it knows the exponent.

**Fix.** The product is used only if the exponent is known after inlining and before unrolling, which is the same in every version.
`__builtin_object_size` is settled at just that point.

**Tests.** The case, and `bodies/powers_in_every_version`.

**Cost.** Such a power is now a call. Python's `**` keeps its bits.

**Tried.** `__builtin_constant_p` is settled after unrolling, in which versions differ. Always calling the library would make `pow(x,
2)` differ from a plain optimised program's. A helper's function of a constant has two answers in plain builds too, at `-O0` and `-O3`,
and Tarn always gives the first.

**A test was replaced.** Three lines of `Numbers.DoNotDependOnWhichArgumentsTheCompilerKnows` wanted the same power for a known and an
unknown exponent. A plain optimised program has two answers there, so no build could pass both them and the case while `pow(x, 2)`
stays a product. They now want an unknown exponent to give the serial loop's bits, and a known one the product or quotient, in a
dense and in a scattered loop. A tester (model) found our first replacement weaker, as it did not say what a known exponent gives.

**What the fix broke.** That tester also found `bodies/power_in_a_helper`: a body has its helpers inlined, so it can know an exponent that
`main` does not. We kept the fix, since every answer is now that of some plain build, and none depends on the layout. Before, a run-time
exponent gave an answer that no plain build gives. Always calling the library would settle both cases. But it would change the last bit of
every `pow(x, 2)` from 0.2.0's and from any optimised plain program's, and such bodies would no longer be vectorised.
