# A prefetch could give a value that it had not fetched

- **Found by:** reading, in [an audit](../engine-shortcuts.md). It has not been seen to happen.
- **Cause:** a prefetch skips the blocks whose home is its own worker, but kept their addresses, with the value 0. A thread that had learnt a block's home before this worker stood in for it would have taken that.
- **Fix:** it notes which values it has asked for, and gives only those.
- **Test:** none. The stand-in must come between a thread's first look at a block and its first prefetch.
- **Cost:** a bit for each address.
