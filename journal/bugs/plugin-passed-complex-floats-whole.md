# The plugin made rubbish of every product of complex floats

- **Found by:** an independent test of the fix for complex constants.
- **Showed:** `engine/plugin_miscompiles_complex_floats`. No release had it.
- **Cause:** the plugin gave the library's function two complex numbers, where it takes four parts. For doubles the registers happen to be the same.
- **Fix:** it passes the parts.
- **Tests:** the case, and `engine/complex_arithmetic_is_plain`.
- **Cost:** none.
