# One array's damage in an index stopped all the others

**Found by** a review of the fixes to backups.

**What happened.** A flipped bit in one element of an array kept every array with blocks in that group from being restored.

**Cause.** Patches lie in the group's index, which had one checksum.

**Fix.** An index has a blob for each array, and a restore checks only those that it loads.

**Tests.** `backups/damaged_index_stops_other_arrays`.

**Cost.** 32 bytes for each array in each index.

**Left.** An index that is missing, cut short or damaged in its headers still stops all its arrays, as a damaged manifest does. Only a second copy would help, which [came later](one-damaged-file-stopped-a-restore.md).
