# An accepted loss in the middle of a split zeroes a block

- **State:** open. Its cause has not been found, and it has not been shown on real processes.
- **Found by:** the simulator, in one of about 6,200 seeds.
- **Showed:** at 85fe6bb5, `simulate 4570 1` gives "counter 5 gave 0, though 1 had been saved". A returning node should have kept that block.
- **Tests:** `expected_to_fail.simulator.loss_in_mid_split`. A change to the store redraws the seed, so replay it on that commit.
