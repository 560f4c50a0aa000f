# One full disk changed the answer of a body that used a file

**Showed** as a sum of 400 for 600, saved with no error. The body wrote to a `tmpfile` and read it back, and `rewind` swallowed the failed write. A body that did notice
failed its loop, though other nodes had room. **Found by** a tester (model) of the core.

**Cause.** A body's files lie on its node's disk. Only the faults of the worker's own files had the node passed over.

**Fix.** A body's count too, whatever it goes on to do. They are seen where a file is made, in `write` and its kin, short writes included, and in any watched call on a descriptor. A stream's
writes can't be interposed, so its error flag is read wherever that would be lost and wherever the stream may turn to reading, and `errno` if the body fails with a file open.

**Test.** `bodies/disk_fails_a_bodys_file`, with six routes, and `bodies/disk_fails_an_abandoned_stream`. The tester's script, on real full file systems and with Fortran too, passes.

**Cost.** A body can no longer handle a full disk itself. Closing, flushing or positioning a stream that it may write takes an `fstat` and a look at the stack.

**Tried.** On paper, looking at the free space afterwards, which a closed file has given back. And keeping `tmpfile` in memory, which would pass `--memory` and leave the other files.

The first fix read `errno` after any failure. A tester (model) of it found that this hid the exception of a body whose stream in memory was full (`bodies/full_memory_stream_is_no_disk`).

Another tester found that `fflush(NULL)` was not watched, which is fixed, and that any error of a writable stream passed for the disk's (`bodies/stream_error_passes_for_a_disks`).
The flag is now read before a turn too. Unless `errno` names a disk's fault, it is the body's own in a wide stream that is not writing or has just met `EILSEQ`, and in a
write-only one that has just met `EBADF`. A doubt that remains is [settled in the program](streams-error-taken-for-a-disks.md).

**Not seen,** by reading: a stream whose errors the body ignores, and whose file it reads by another handle with no flush, or a failed write that one of those two errors follows before the next check. A mapped file's fault is a crash, and fails the loop.
