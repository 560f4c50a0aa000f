# A lower class's loop failed after the disks had room again

- **Found by:** a test, `faults.Faults.OfEveryKindAmongClassesBreakNoPromise`. No release had it.
- **Showed:** seconds after full disks had been freed, a loop failed with "its workers keep ending".
- **Cause:** a node keeps its disk for a higher class for 20 s after that was refused, and stops lower workers whose files grow meanwhile. Each stop counted as the
  program's own failure, and six of those fail a loop.
- **Fix:** such a stop counts as a kill from outside, so the step tries again until the disk is no longer kept.
- **Tests:** that one, and `users/temporary_takes_the_disk_from_other_users`, which now also looks at how the lower step ends.
- **Cost:** the lower step waits for up to 20 s after the higher class's last refusal.
- **Still open:** an independent model tester found that it never ends, if it fills the disk again before each of the higher class's regular writes. (`hangs/lower_class_step_never_ends_on_a_tight_disk`)
