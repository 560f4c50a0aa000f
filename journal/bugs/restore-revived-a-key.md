# A restore made a revoked key valid again

**Showed** as `store/restore_revives_a_key`: a key that was revoked after the backup read its user's arrays once the folders were put back.

**Cause.** Revocations are in the catalog, which went back, while the node key that signs users' keys stayed.

**Fix.** Copies serve only once they are [adopted, with new keys](../copies.md).

**Tests.** That case, and `store/users_program_writes_to_two_copies`.
