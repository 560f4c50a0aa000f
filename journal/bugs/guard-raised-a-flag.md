# Negating a signalling NaN raised `FE_INVALID`

- **Found by:** an independent test of the plugins.
- **Showed:** as a flag that a plain program doesn't raise. So did `fabs`, `copysign` and `signbit`.
- **Cause:** the test for a NaN was a comparison. Other arithmetic has made the NaN quiet by then.
- **Fix:** where the value may only have had its sign changed, its bits are tested.
- **Tried:** with clang, changing only whole guards. It had already moved the comparison to the operand.
- **Tests:** `engine/negating_a_signalling_nan_raises_a_flag`, with three types and both compilers.
- **Cost:** a few integer instructions for such a value. With clang, `isnan` also tests bits.
