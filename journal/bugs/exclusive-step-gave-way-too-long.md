# An exclusive step failed for an array that it only wrote

**This is open.**

- **Showed:** once in `Faults.OfEveryKindInLittleMemoryBreakNoPromise`, at 9f61e685. An exclusive step lasted 56 s, and then failed because `tarn::exclusive` did not list
  the receipts, of which it writes one element. It had written nothing.
- **Not reproduced** in further runs under load, whose purpose was to find the cause. In those, exclusive steps gave way to other locks or commits for up to 5 s on end.
- **Likely cause, by reading:** after 30 s of conflicts, `Machine::after_conflict` lets the step's locks go in order to take more. Another writer then changes what it has read.
  What stood in its way for so long is not known. No other call took over 11 s, so its own locks had probably lapsed, and nothing takes those again.
