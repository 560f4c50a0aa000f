# A loop that only moved elements destroyed the codes in their NaNs

- **Found by:** an independent test of kernels.
- **Showed:** `engine/copy_destroys_codes_in_nans`.
- **Cause:** every stored or returned NaN was made standard, as it had to be before there were plugins.
- **Fix:** that is done only in files that have no plugin. The plugin for g++ now guards a stencil's stores like any other, and Python's loops are built with it.
- **Tests:** the case. `bodies/results_have_one_nan` and `Numbers.AreOneNanWhereAStencilComputesThem` expected copies to change. They now compute their NaNs, and copies have checks of their own.
- **Cost:** a comparison and a blend for each vector that a stencil stores, in every sweep.
