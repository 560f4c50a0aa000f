# An upgrade repeated steps that had no record

**Showed** before any release, on data of 0.5.0. An array was exported after three steps, and imported into another cluster. There 0.5.0
refused those steps. After an upgrade they ran again, and the total was 6. A restore of the same cluster's backup refused them.

**Cause.** 0.5.0 kept a record of each name, and a receipt in each array that held the step. An import has only receipts. So has a copy or an
undeleted array, once its original has been gone for a week. The upgrade made ledgers of the records, and never read the receipts.

**Fix.** As in a restore, an array that has a receipt with no record becomes unaccounted. Groups first list their receipts' checksums, and
are asked for the holders only of those that lack a record. One reading of both would grow with the steps times the copies.

**Cost.** Steps of new names are refused on such an array too, until `tarn accept --resume-steps`. To tell them apart, the catalog would have to keep the receipts.

**Test.** `steps/upgrade_repeats_steps_that_have_no_record`.
