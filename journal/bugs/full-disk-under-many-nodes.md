# One machine's full disk failed every loop that spilled, if four nodes shared it

- **Showed:** as "its unsaved writes fit neither a node's memory nor its disk", on three machines of four nodes, of which two had ample room.
- **Found by:** a tester (model) of the core.
- **Cause:** a step was taken to be too large once four nodes had no room for it, though they had one disk.
- **Fix:** it goes on while those nodes are few, or are on few machines.
- **Test:** `network/full_disk_under_many_nodes`.
- **Cost:** up to one replay for each node of that machine. Its other nodes are not passed over unasked, as they may have other disks.
