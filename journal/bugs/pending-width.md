# A body ignored a setw that main had left pending

**Showed** as an item that was not padded, while `main`'s next was. **Found by** a tester (model) of the fix for the streams' formats.

**Cause.** The width was no part of the format that travels.

**Fix.** It travels. A launch that ends with another width makes its loop serial, and `main` gets what that leaves. The width is not compared
when a fiber stops, as the rest is, because another thread may be between its own `setw` and item.

**Test.** `bodies/pending_width`. **Cost.** None. **Tried.** Nothing else.
