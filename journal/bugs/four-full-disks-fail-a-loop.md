# Four full disks fail every loop that spills

- **Showed:** on 16 machines, of which four that share no group had full disks, a loop threw "its unsaved writes fit neither a node's memory nor its disk".
- **Found by:** a tester (model).
- **Cause:** `Setbacks::after_bad_disk` passes over three machines at most, and then takes the step to be too large.
- **Fix:** before the next try, the program asks all its workers whether their disks are full, not counting their own spill files, and leaves those out together.
- **Tests:** `network/four_full_disks_fail_a_loop`.
- **Cost:** one call to each worker when homes are next chosen, after a launch that spilled or failed to.
- **Tried:** only on paper. To allow a third of the machines is one line, but each try names one node, so on 400 a step that really is too large would run 133 times before it failed.
