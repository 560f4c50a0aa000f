# One loss counted twice, and put stencils in lots

- **Found by:** a review of a run on 128 machines, in which the stencil after a power cut took 17 s and its save 5, against 11 and 1.
- **Showed:** after a single loss, large loops ran in lots for 30 s or more. Those are for workers that keep being lost.
- **Cause:** losses were told apart only by being a second apart. A node that came back said that it had no worker, and that was a second loss. A loop and a save can also
  give up one silent node seconds apart. And the earlier of two losses was remembered for as long as the later one's work warranted: in that run, a false alarm that had cost nothing was held against the program a minute later.
- **Fix:** a node's loss counts once until a worker there answers again. Each loss is remembered by the work that it undid itself.
- **Test:** `engine/one_restart_counts_as_two_losses`. How long a loss is remembered has none, as that takes over 30 s.
- **Cost:** a long loop whose first loss came early may need a third before it runs in lots.
