# A step that waited across an accepted loss was saved twice

- **Found by:** an independent test that checked a record of clients' requests.
- **Showed:** `recovery/step_across_a_loss_is_saved_twice`, in 8 of 40 programs. An array that was never in doubt got one increment twice.
- **Cause:** the commit was decided and applied, and its answer was lost. The recording group then lost it too, and told the repeated request that it
  was aborted. The caller checked a slow commit with the other groups only if it had succeeded, so it replayed the step.
- **Fix:** it checks a slow abort too. If a group has applied the commit, or doesn't answer, the outcome is unknown.
- **Cost:** an abort that took over a second waits for one more round trip.
- **Test:** that case.
