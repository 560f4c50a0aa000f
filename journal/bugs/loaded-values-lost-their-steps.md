# Loaded values lost their steps if another program removed their array

- **Found by** an independent test of the operator's tools.
- **Showed:** after a load, `tarn rm` and a save, a resumed job totalled 7 for 4.
- **Cause:** the receipts were read only at the save, or before this program's own removal.
- **Fix:** they are read at the load, and used if the array can no longer be read.
- **Test:** `steps/rm_by_command_makes_loaded_values_take_steps_twice`.
- **Cost:** one more round to an array's groups at the first load after each write. That was not timed.
- **Left:** a removal in the moment between the load and that round.
