# A snapshot of over 2,048 arrays held half a commit

- **Found by:** an independent model tester.
- **Showed:** `store/step_among_many_arrays_reads_half_a_commit`. A step read two values from 16 elements that another program always sets together. Its own
  connections had broken for a moment as its previous step ended.
- **Cause:** a round observes 2,048 arrays at a time, and a group's index was the highest of its parts'. A caller's own commit may raise that index without
  a second round. If it was resolved late, it raised the index past entries that an earlier part had never seen, such as another's commit, in some groups only.
  A copy that became whole between two parts could do the same.
- **Fix:** one round is enough only if every part saw the group's index applied. Otherwise the next round must give the same indices, and all its parts begin after them.
- **Tests:** that case, and the simulator. Half of its runs observe one or two arrays at a time, and a drill delays a resolution by a cut link or a change of leader.
  `planted/part-speaks-for-later-entries.patch` takes the fix out, and 4 of the first 400 seeds then failed.
- **Cost:** a second round, if a group changes between two parts.
