# Patches on blocks that were given up kept other blocks from being folded

- **Found by:** a reading of the code.
- **Showed:** only in its test. Eight such blocks would stop a group's folding, so that its patches grew until single writes were refused.
- **Cause:** a leader tries the eight fullest patches, and one on a block that was given up can never be folded.
- **Fix:** those are passed over.
- **Cost:** none.
- **Tests:** `blocks.History.ABlockThatWasGivenUpTakesNoOthersTurnToBeFolded`.
