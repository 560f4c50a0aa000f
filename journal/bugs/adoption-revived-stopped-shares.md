# An adoption revived stopped shares

- **Showed:** `store/adoption_revives_a_stopped_share`. Bob read and wrote an array whose share had been stopped after the folders were copied.
- **Cause:** an adoption made new keys, and left the copies' shares. The manual told owners to repeat each `--stop`.
- **Fix:** the new node key says that shares end, unless the operator gives `--with-shares`. The catalog's first entry under that founding ends them, before any user can get a key.
- **Why the key:** it is the one thing that reaches every host, and the command can't edit a stopped catalog. A key of 0.5.0 lacks the word, so an upgrade ends nothing.
- **Tests:** that case, `store.Release.SealedDataOpensWholeAndKeepsItsSharesUntilAnAdoptionEndsThem`, and the simulator's drill of adoptions.
