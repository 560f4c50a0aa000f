# A quota's count missed the blobs that were still being written

- **Found by:** a test, on a busy machine.
- **Showed:** a user's uploads passed their allowance on a node by one block.
- **Cause:** an upload is answered once any two replicas have it. A node whose own copy was the slowest then counted again, and missed that copy.
- **Fix:** the count includes the blobs that are on their way to the disk. A first attempt took their sizes from buffers that are let go before the sync, and failed 36 runs of 500.
- **Test:** `cli.Quota/FloodTest`, which had failed 2 runs of 90 with six at once on three cores.
- **Cost:** none to speak of.
