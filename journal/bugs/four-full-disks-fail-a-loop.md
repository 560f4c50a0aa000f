# Four full disks fail every loop that spills (open)

- **Showed:** on 16 machines, of which four that share no group had full disks, a loop threw "its unsaved writes fit neither a node's memory nor its disk".
- **Found by:** a tester (model).
- **Cause:** `Setbacks::after_bad_disk` passes over three machines at most, and then takes the step to be too large.
- **Fix:** none.
- **Tests:** `network/four_full_disks_fail_a_loop`, which is expected to fail.
- **Cost:** none.
- **Tried:** only on paper. To allow a third of the machines is one line, but each try names one node, so on 400 a step that really is too large would run 133 times before it failed.
  Workers would have to tell a disk that was full from one that the step has filled.
