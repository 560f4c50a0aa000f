# Accepting one job let another repeat its steps

**Found by** an independent model tester.

**Showed:** after the catalog's loss, `tarn job accept base` let a job whose ledger was lost add 100 again.

**Cause:** accepting a job cleared the mark on its arrays for everybody.

**Fix:** the mark stays, and that ledger alone notes that it may write the array. Copies and successors keep the mark. See [the rules](../five-rules-for-jobs.md).

**Test:** `steps/accepting_one_job_lets_another_repeat_its_steps`, and `catalog.JobLedgers` for copies.

**Cost:** other jobs, and each new step with no slash, need `tarn accept --resume-steps`.
