# A tag took writes after an accepted loss

**Showed** as `recovery/accepted_tag_can_be_written`.

**Found by** an independent test of recovery.

**Cause.** Only a mark in each group refuses writes to a tag, and a group that had gone back had lost it.

**Fix.** The list of arrays in doubt names the tags among them, and a group freezes those before it serves. It also finishes any clone in doubt that
it had only begun, which by reading would have lacked blocks and refused writes.

**Tests.** That case.

**Cost.** A field in format 6.
