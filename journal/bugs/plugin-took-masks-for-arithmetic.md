# The plugin for clang spoilt SSE's masks

- **Found by:** an independent test of kernels.
- **Showed:** `engine/clang_plugin_spoils_simd_masks`: 3.7 became 3.
- **Cause:** every intrinsic from floats to floats counted as arithmetic, and a true mask is a NaN.
- **Fix:** both plugins go by a list of operators and mathematical functions.
- **Tests:** the case.
- **Cost:** none.
