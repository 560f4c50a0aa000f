# Two steps' names could have one receipt

- **Found by** reading. A search then found two names with one checksum in a few minutes.
- **Showed:** a group took the receipt of one for the other's, which refuses a new step or can hide a lost one.
- **Cause:** the key was a 64-bit checksum of the user and the name.
- **Fix:** it also has 120 bits of their SHA-256. Stored keys of earlier formats still match by checksum, as their names are unknown.
- **Tests:** `blocks.Receipts`.
- **Cost:** 16 more bytes for each receipt, in group format 6 and backup format 2.
