# A revoked program waited, and blamed the catalog

- **Found by:** an independent model tester.
- **Showed:** a program that ran loops retried for as long as in an outage, and never named its key.
- **Cause:** the question whether it was cancelled counted a refusal of the key as silence.
- **Fix:** that refusal is its answer.
- **Test:** `users/revoked_program_waits_for_a_healthy_catalog`.
- **Cost:** none.
