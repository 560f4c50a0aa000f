# The optimiser worked out in one version what the processor did in another

- **Found by:** an independent test of kernels.
- **Showed:** `engine/complex_recurrence_differs_by_layout` and `engine/rounding_upward_differs_by_layout`.
- **Cause:** an inner loop is unrolled only in some versions of a body. There g++ works out complex products exactly, and both compilers round to nearest.
- **Fix:** the plugin for g++ turns on `-frounding-math` once the source is parsed, so what is constant as written keeps its bits. It makes complex products and quotients calls. And with any compiler, only a body's general version runs if its caller rounds otherwise.
- **Tests:** the cases. The second now runs clang too.
- **Cost:** a call for each complex product. Loops in other rounding modes are not vectorised. Neither was timed.
- **Tried:** `-frounding-math` for clang. It then initialises `const double kappa = gas / heat` at run time, and another file read 0 (`engine/clang_initialises_constants_late`).
