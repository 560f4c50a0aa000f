# A user who could only read an array could not compute from it

**Showed:** `python/reader_needs_write_right`: a computation of several loops beside a writer, or a read of over 2^20 points, failed
for want of the right to write. Once a Dataset was computed in one step, every Dataset did
(`python/reader_cannot_load_a_dataset`, now part of that case).

**Cause:** such a step writes hidden arrays, so it was checked for conflicts, and its second try locked its inputs for writing.

**Fix:** nobody else can see those arrays, so the step is saved without that check, and its results are those of its snapshot. It
runs again only if a fault takes the snapshot.

**Test:** the case, to which a Dataset was added. **Cost:** none; writers are no longer held up.

**Rejected:** the brief locks that a reader's loop takes. They hold writers up, and a computation of over 5 s would still fail.
