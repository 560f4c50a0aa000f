# Resident loops used up a step's room

- **Found by:** an independent model tester, in 0.6.0.
- **Showed:** a step whose puts took two thirds of its limit failed once it had been resident.
- **Cause:** what resident loops sent back was counted as the step's own puts.
- **Fix:** it counts only toward `program_memory`, which already bounded it.
- **Tests:** `loops/resident_sends_use_up_a_steps_room`.
- **Cost:** a step may keep its own limit and `program_memory` together.
