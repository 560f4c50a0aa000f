# A step was refused at a third of the blocks that it may write

- **Showed:** as a refusal at one block for each 2.8 KiB of `--memory`, where the manual said one for each KiB. The step wrote nothing.
- **Found by:** the review of 0.2.0.
- **Cause:** up to 128 changes that an earlier loop had left in a block stayed in memory, at 64 bytes each, and counted as part of its record. And a block that a second loop wrote had its
  whole record counted twice.
- **Fix:** overlays that don't fit beside the records are packed into pages, as lists of writes are, and come back when their block is next used. A second loop adds only its own part to the record.
- **Test:** `loops/step_refused_below_block_limit`, now at 11,000 blocks for 16 MiB, and with a step that is saved and checked.
- **Cost:** such a step packs and unpacks its overlays in each loop, and may put them on disk. One whose overlays fit does neither.
- **Tried:** on paper, keeping such blocks whole. That puts a block on disk for a few elements, and might not fit there.
