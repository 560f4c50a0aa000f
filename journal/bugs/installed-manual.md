# The installed manual had no index, and 31 broken links

- **Showed:** in any installation.
- **Found by:** the review of 0.2.0.
- **Cause:** only `docs/` was installed. Its index is the README, and it links to the examples and the journal.
- **Fix:** those are installed too, laid out as in the source. Links to other source files are now plain names.
- **Tests:** `cli.InstallTest.TheManualHasAnIndexAndNoBrokenLink`.
- **Cost:** about 1 MB. The pages have moved from `share/doc/tarn` to its `docs`.
- **Tried:** nothing else.
