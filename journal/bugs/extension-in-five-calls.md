# An extension could fail after it had written, or be settled as saved when it was not

**Showed as** `settled_extension_is_missing`, `settled_append_was_never_made`, `failed_extend_saves_its_writes`,
`extend_throws_but_wrote`, `extend_throws_after_saving`, `quota_refuses_extension_late` and `extend_loses_a_new_coordinate`.

**Cause.** It was up to five calls. The last could be refused after the step was saved, and the first ones' `OutcomeUnknown`
reached the user with their own IDs.

**Fix.** [One commit decides](../extensions.md). A doubt about any earlier call, or about one in the user's function, is a plain
`Error`. Imports and `save` end with one edit, which names all of a Dataset's arrays.

**Tests.** `faults.Growing`, `store.Extensions`, `catalog.Claims`, `Growing.*`, and `files.test_release` for what 0.2.0 stored. They
replace the first two cases and `extend_throws_but_wrote`, which were slow and depended on timing. The scenario
`WhatWasSavedButNeverShownIsCleared` made a state that can no longer arise, so `test_release` checks the same from stored bytes.

**Cost.** Catalog format 4, and three entries in its log for each extension. While an array is claimed, opening or listing it needs
the step's group too. If a program dies as it commits, the next edit of that array waits 3 s.
