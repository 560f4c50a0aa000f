# One operation looked a name up several times

**Showed as** `open_mixes_two_arrays`, `open_while_it_grows`, `saved_append_reports_failure`, `save_raises_after_writing`,
`append_raises_after_writing` and `long_listing_blocks_one_array`. `tarn stats` and exports did it too.

**Cause.** The libraries above `libtarn` could reach arrays only by name, so they described one, opened it, and described it again
after saving. To see whether it existed they listed its prefix.

**Fix.** They use one record from the catalog. What a write returns is made before its commit, so `save` opens its result while that
is still hidden, and gives only what it saved.

**Tests.** The cases, and `test_one_look_up.py`, which replaces the first two. `append_raises_after_writing` took a minute, and
`Growing.ARenameOrAnEditDuringTheFunctionDoesNotMatter` and `faults.Growing` replace it.

**Cost.** None.
