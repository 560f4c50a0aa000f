# The runtime's own arithmetic raised exception flags in the program

**Showed.** After `feclearexcept` and a `tarn::on` that computes nothing, `fetestexcept` gave `FE_UNDERFLOW`. With that trap
enabled, the program ended with SIGFPE.

**Found by** the lead developer (model), while looking for the cause of one failure of
`library.Flags.ThatAParallelLoopMayHaveRaisedCannotBeTested` under AddressSanitizer in CI.

**Cause.** A thread that calls Tarn also runs the cost model and the event loop, under its own flags and traps. The estimate
of a queue fades by `exp2`, which underflows. What else they compute depends on timing.

**Fix.** `exact::OwnArithmetic` sets the program's floating-point environment aside while a thread runs the event loop,
chooses homes or sees a launch through. The codec had such a class already, and now shares this one.

**Tests.** `Ambient.TheRuntimesOwnArithmeticRaisesNoFlagInMain` fails without the fix.

**Cost.** The environment is saved and restored a few times for each call. That was not measured.

**Tried.** The failure in CI was not reproduced, and its output was not kept. A stray `FE_DIVBYZERO` in `main` would fail
that test, but no division by zero was found. So this may not be its cause. `.ci/run` now ends with what failed tests printed.
