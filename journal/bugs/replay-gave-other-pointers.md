# A replayed serial loop got other pointers

- **Found by:** an independent test of loops, before any release had it.
- **Showed:** a step's serial loops kept a `std::set` of pointers. After a replay the array came from one order of them, and `main`'s variables from another.
- **Cause:** the arena reuses the slot that was freed last, and a new worker has another past than the old one.
- **Fix:** each launch begins with the free slots in order, so its addresses follow from the blocks that are in use.
- **What stays:** nothing compares a replay's writes with the first run's. By reading, a block that an abandoned rehearsal left on a worker still shifts the addresses.
- **Test:** `engine/replayed_loop_orders_pointers_otherwise`.
- **Cost:** one more pass over the bodies' slots when globals are installed.
