# An abandoned stream hid a full disk

- **Found by:** a review. A test reproduced it.
- **Showed:** a body wrote to an unbuffered stream, ignored the error, read the file by its descriptor and left it open. One node's disk changed the sum.
- **Cause:** a stream's error flag [was read only in calls on that stream](disk-fails-a-bodys-file.md).
- **Fix:** when a fiber ends, the flags of the streams that its bodies have left open are read too. An error there is a doubtful fault of the disk, so another node or the program settles it.
- **Cost:** a lock at the end of each fiber.
- **Test:** `bodies/disk_fails_an_abandoned_stream`, in its third way.
