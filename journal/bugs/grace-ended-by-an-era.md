# A new era ended the grace of old versions

**Showed** as `blocks.Serving.AnUnleasedVersionHasItsGraceAcrossAnEra`: a version that no lease named was collected at the first entry of an era, before its two seconds were over.
A snapshot that the nodes had not yet heard of was then lost. No saved data was at risk: current versions, last whole ones and leased ones are kept by other rules.

**Found by** reading.

**Cause.** The grace covers at most 100,000 entries, which were counted as a difference of indices. Those leap at each era.

**Fix.** `Eras::before` counts entries, and leaves out the gaps.

**Tests.** That one. **Cost.** None. **Tried.** Nothing else.
