# With denormals-are-zero, a clamp differed by layout

- **Found by:** an independent test of the core.
- **Showed:** `engine/clamp_with_flush_to_zero_differs_by_layout`.
- **Cause:** by inference, one version takes a minimum, which flushes, and another compares and blends.
- **Fix:** in that mode only a body's general version runs. A stencil has none, and was not tried.
- **Tests:** the case.
- **Cost:** such programs' loops are not vectorised.
