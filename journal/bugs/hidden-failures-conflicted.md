# A step conflicted over a failure that it never saw

- **Showed:** in 3 of 33 runs of `Faults.OfEveryKindAmongClassesBreakNoPromise`, eleven at a time on 14 busy cores. A step that used only its program's own arrays threw `Conflict`.
  Nothing was lost and no answer was wrong. Each of the three had a reduction along axes, and was open while every disk was full.
  In 1 of 6 runs of `OfEveryKindInLittleMemoryBreakNoPromise`, a deferred exclusive step was likewise told that it used arrays which it had not listed.
- **Cause:** a loop that fails for a full spill file [counts as having read every open array](dead-workers-reads-were-lost.md), since the closure may go on from its error. But the library
  hides two kinds of failure: a reduction along axes tries a second way, and a convoy's loops run again one by one. If the disks had room by then, the step went on, and depended on arrays that
  other programs were writing. Paces made it likely, as a held program's second way begins long after its first has failed.
- **A wrong guess:** the first two cases were deferred steps, so the first fix covered only convoys. The third was not deferred.
- **Fix:** whoever hides a failure restores the step's earlier dependencies. A convoy that was thrown away also no longer counts as having read what it read by mistake.
- **Test:** `loops/hidden_failures_conflict`, which needs no fault.
- **Cost:** a copy of the step's list of reads for each convoy, and each reduction along axes.
