# A named step was saved again in an array that held it

- **Found by** independent tests of backups, and a review.
- **Showed:** with no fault, a resumed job saved its steps again in a copy that had been renamed 20 times, in an array that Python had replaced by itself, and in one from the backup of a restored cluster.
- **Cause:** the evidence fell away in three places. Only arrays with a mark among their last 16 names were asked for receipts. A replacement got none. And a restore logged receipts after the blocks, beyond the index that the next backup read.
- **Fix:** the mark is gone, and every group of every written array is asked. A save from Python copies its inputs' receipts, and a successor takes over the names. A receipt has the index of its array's last change, and a restore also makes receipts from the names, for backups that lack them. Former names are limited for each array and no longer for the cluster, and a gap in them is recorded.
- **Tests:** `steps/renamed_copy_takes_a_step_twice`, `replaced_array_takes_a_step_twice`, `backup_of_a_restored_array_takes_steps_twice` and `jobs_survive_drawn_changes`.
- **Cost:** a named step makes one more round, to all groups of the arrays that it writes, which must serve. A save from Python makes one for each input of its shape, and another if there are receipts. Neither was timed. New fields in format 6.
- **Later:** each result got [a lineage of its own](saves-misjudged-which-steps-they-hold.md).
