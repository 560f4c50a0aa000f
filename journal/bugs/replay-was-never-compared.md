# A step saved a mixture of two runs

- **Found by:** a review, and then reproduced by an independent model tester. It was in every release.
- **Showed:** a loop drew noise from a clock, the step stored its sum, and a replay drew other noise. A lost worker, a late temporary or a caught error was enough.
- **Cause:** a replay ran the logged loops again, but nothing compared them with what the step's function had seen.
- **Fix:** [replays are compared](../comparing-replays.md).
- **Tests:** `loops/replayed_step_saves_a_total_of_other_values` and `replay_differs_from_what_the_step_saw`.
- **Cost:** a hash of the blocks and one round trip, whenever a step looks at what an impure body has written in it.

A tester of the fix found [three more ways, and five regressions](../comparing-replays.md#what-a-tester-of-the-first-form-found).
