# `settle` denied another user's append, and blamed an earlier loss

- **Found by** an independent test that checked its record of calls.
- **Showed:** the operator's `settle` said "not applied" of a user's saved append. On a cluster that had ever accepted a loss, `settle` threw for a later step once its scratch array was removed.
- **Cause:** an extension's ID was its made-up name, and each user has their own names. A group without the step's receipt knew only that it had gone back at some time.
- **Fix:** an extension's ID is that of its call, like any other. A step's record has the version of the cluster's map, which says when a loss was last accepted.
- **Tests:** `steps/operator_settles_a_users_extension_wrongly` and `settle_blames_an_earlier_loss`.
- **Cost:** a field in format 6. An extension's ID can be settled for as long as any call's, and no longer for as long as its array lasts.
