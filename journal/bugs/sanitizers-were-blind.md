# The sanitizers missed two kinds of fault

**Showed** as an overflow, planted in a block's buffer, that AddressSanitizer did not report, and as suppressions that hid any race with a frame in two test files.
**Found by** the review of 0.2.0.

**Cause.** Blocks live in Tarn's own pool, which was never poisoned. The suppressions named files.

**Fix.** Under AddressSanitizer a poisoned page follows each buffer, and a released buffer is poisoned and kept back until 2 MiB of others have followed it.
The suppressions name the seven statics that those tests' bodies write.

**Tests.** `base.BufferPool.ShowsTheSanitizerWhatIsBeyondABufferOrReleased`, in that build.

**Cost.** Three tests of the pool's reuse of memory don't run under AddressSanitizer. They run in the plain build.

**Tried.** With no suppression at all, four runs of those tests gave 19 reports. All were of a static that two threads wrote in a launch that was then thrown away.
