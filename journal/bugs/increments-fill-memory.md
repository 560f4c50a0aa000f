# Increments that didn't merge were kept for good

**Showed** as `loops/increments_fill_memory`: 80 million increments of NaN took 20 bytes each at their home.

**Cause.** Whatever two doubles could not absorb was listed: NaNs, infinities, sums that overflow, and terms of very different sizes.

**Fix.** A NaN or an infinity swallows an element's other terms. The rest are condensed through `ExactSum` into at most about 45. A sum
beyond the range of doubles is kept as a count of 2^1023, as later terms may bring it back.

**Tests.** The case, and `workspace.Terms`. **Cost.** Merging a float increment is a call, where it was inline.
