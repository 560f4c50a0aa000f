# `tarn rm` of several arrays stopped half way

- **Found by:** reading, in an independent test.
- **Showed:** `tarn rm mine theirs` removed the first, and failed on the second without saying so.
- **Cause:** it checked first that all were there, but not whose they were.
- **Fix:** it checks both first. If a fault still stops it, the error says which arrays are removed.
- **Test:** `bugs.operate.commands_misread_arguments`.
- **Cost:** none. It is still one edit for each array.
