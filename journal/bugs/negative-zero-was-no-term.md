# Subtracting 0 kept a NaN's bits in some layouts

- **Found by:** an independent test of the core.
- **Showed:** `engine/adding_zero_keeps_a_nans_bits_by_layout`.
- **Cause:** a merged sum of -0 stood for no term.
- **Fix:** a first term of -0 is listed.
- **Tests:** the case.
- **Cost:** one comparison for each merged term, not timed.
