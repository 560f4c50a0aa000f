# `--accept-loss` passed over a new replica whose node had not restarted

**Showed** as `operate/accept_loss_beside_a_running_learner`. Two disks were lost while a dead node was being replaced. The groups went back to the dead node's old log, though the
command said that they resumed from the new replica. Mostly they then hung, while `tarn status` said that all served.

**Found by** a tester (model) of the operator's commands.

**Cause.** The old voters knew nothing of the learner, which sends no query unless it restarts. They accepted the loss among themselves while it logged new voters, so two epochs began.

**Fix.** The command names the new voters to every node. A replica then accepts the loss only when the best log that it has heard of has those voters.

**Test.** That case.

**Cost.** None.

**Tried.** Merely asking the learner too is not enough: it reports only what is committed until it is a voter, and another log may seem as good.
