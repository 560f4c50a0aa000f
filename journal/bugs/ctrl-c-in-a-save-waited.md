# Ctrl-C in a save waited for the cluster

- **Found by** an independent test of the promises under faults.
- **Showed:** while the cluster didn't answer, `tarn.save` and `tarn.step` raised `KeyboardInterrupt` only after `TARN_WAIT`.
- **Cause:** on the way out they removed their hidden arrays, and waited for that.
- **Fix:** after Ctrl-C the removal goes on alone. The next call waits for it, and so does the program's exit, for up to 2 s.
- **Test:** `xarray/ctrl_c_in_a_save_waits_for_the_cluster`.
- **Cost:** if it takes longer than that, the hidden arrays stay until their leases lapse, as a killed program's do.
