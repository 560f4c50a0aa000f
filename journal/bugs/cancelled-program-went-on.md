# A cancelled program went on after the nodes had restarted

- **Found by:** an independent test of calls.
- **Showed:** `hangs/cancelled_program_goes_on`. By reading, it also went on if its next loop used other nodes, or if it had replaced its workers, and so its ID, without hearing.
- **Cause:** a resting program hears of its cancellation only when it next asks, and only the nodes that had a worker knew of it, in memory.
- **Fix:** every node that answers keeps it on disk. A program names its last 16 IDs when it starts a worker.
- **Tests:** the case, and `RequestsTest.ACancellationOutlastsAChangeOfId`.
- **Cost:** a new file in each node's folder, and up to 128 more bytes in the request for a worker.
- **Tried:** on paper, to tell the program at once. A paused program would miss that.
- **Again:** an independent test of the fix found that work went on if it needed only a node that had been down at the time (`hangs/cancelled_program_goes_on_at_a_node_that_was_down`).
  So a program now asks a majority of the catalog's nodes before it starts more workers, which costs a round trip. To have a node ask as it starts would miss one that was only paused or cut off.
- **A third time:** the program went on if most of the catalog's nodes did not answer, and the others had missed the cancellation (`hangs/cancelled_program_goes_on_without_the_catalog`).
  It now starts no more workers until most have answered, and `tarn cancel` fails unless most have recorded it.
- **Its cost:** while most of the nodes that the map gives the catalog are away, a program that has rested or lost a worker can't run loops, even on blocks that have their majorities.
- **Not chosen:** to go on and keep asking, which would let it save until the catalog was back.
- **A fourth time:** each failed serial loop replaced the workers, and so the ID. An independent test found that a program which skips many such failures outran its 16 earlier IDs while `tarn cancel` waited for a paused node.
  The command then reported success, and the program went on (`hangs/cancel_misses_a_program_whose_serial_loops_fail`).
  A program now has one ID for life, and the list is gone. Its sets of workers are numbered, and each is called under an address that is made from the ID and the number.
- **Not chosen:** to put the number in the ID's own bits, which would leave fewer of the 23 that show whose it is.
- **Two more of the kind:** between two sets a program is not listed, so its ID was refused. And one whose loops all ran in the program never asked (`hangs/cancel_misses_a_program_without_workers`).
  The command now takes any ID that fits a user, and such a loop first asks the catalog's nodes if the program has no workers, which costs a round trip.
