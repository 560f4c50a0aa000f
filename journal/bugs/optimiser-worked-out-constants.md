# The optimiser worked out in one version what the processor did in another

- **Found by:** an independent test of kernels.
- **Showed:** `engine/complex_recurrence_differs_by_layout` and `engine/rounding_upward_differs_by_layout`.
- **Cause:** an inner loop is unrolled only in some versions of a body. There g++ works out complex products exactly, and both compilers round to nearest.
- **Fix:** the plugin for g++ turns on `-frounding-math` once the source is parsed, so what is constant as written keeps its bits. It makes complex products and quotients calls. Other compilers get `-frounding-math`.
- **Tests:** the cases. The second now runs clang too.
- **Cost:** a call for each complex product. With that option clang 14 uses its strict operations, which hinder vectorising. Neither was timed.
- **Tried:** on paper, the general version alone in other rounding modes. A body may set the mode itself, and a stencil has no such version.
