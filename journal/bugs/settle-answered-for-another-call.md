# `settle` answered for another call than the one that threw

- **Found by** an independent test of calls, and the third instance by reading.
- **Showed:** a program that followed the manual's recipe lost increments and whole steps, as `settle` said "applied".
- **Cause:** the ID in an `OutcomeUnknown` was that of an inner or an earlier call, in three ways. `*=`, `/=` and some `+=` are loops of exchanges, and a group recorded an exchange that found another value as applied. A step let out the `OutcomeUnknown` of a `create` in its function. And any call after `step_async` threw that of the earlier step.
- **Fix:** such an exchange has a fate of its own, which settles as not applied. In the other two cases the call throws a plain `Error`, whose message has the other call's ID. An overlapped step's own `wait()` still throws its `OutcomeUnknown`.
- **Tests:** `steps/settle_calls_a_lost_increment_applied`, `steps/settle_calls_a_dropped_step_applied`, `Elements.AFailedExchangeChangesNothing`, and `steps/recipe_holds_*`, which cut each operation off after each of its messages.
- **Later:** the second of those found the same in Python. `a[...] = formula`, and a save that makes an array to append to, raised the `OutcomeUnknown` of a hidden array. The binding now makes that an `Error`, for every read and every write to such an array.
- **A test that was wrong:** `OverlappedSteps.DoNotHideAnUnknownOutcomeBehindALaterError` expected `a(0) = 1` to throw the earlier step's ID, with which the recipe loses that write. Its successor checks that the earlier step's outcome is still told, and that its own `wait()` throws it.
- **Cost:** a new stored fate in the groups' format 6. A program that caught an overlapped step's `OutcomeUnknown` from a later call must now keep its `Saving`.
- **On paper:** an ID for the later call that always settles as not applied. A program that took it for the earlier step's would then save that step twice, with no error.
