# A wholly lost named step runs again after its successor

**Showed** as `store/lost_step_reruns_after_its_successor`. Jobs ran the named steps `y = x + 1` and `x = y * 10`, and a loss was accepted. When they were run again, 3 of 200 ran the first
step on the second's `x`, skipped the second, and ended with a wrong `y` and no error.

**Found by** a tester (model).

**Cause.** Receipts are kept only where a step wrote, so they catch only a step that is [parted](named-step-parted-by-a-loss.md). One whose record and writes all went back leaves no trace,
and nothing records that a surviving step had read its writes.

**Fix.** Every array that the lost step may have written is [in doubt](../accepted-losses.md), and refuses the second run. That was not enough, as a test of the known bugs showed: the same order came once the array was accepted. So `tarn accept` now leaves a special receipt, which goes with the values and refuses every named step until `tarn accept --resume-steps`.

**Tests.** That case, and `steps/accepted_array_runs_steps_out_of_order`.

**Cost.** A job that lost nothing also needs that command. An array that an earlier release accepted has no such receipt.

**Tried.** Four designs, none of them built.

- Throw at a skipped step if the thread has just run one whose recording group has gone back. That also stops jobs of independent steps, such as one for each day, which resume rightly.
  Records have no time that groups can compare, so it would stop rivals that take turns for ever after a loss. And it comes after the wrong write is saved.
- Refuse the lost step if a block that it reads was last written by a named step. That can't tell its successor from its predecessor.
- Have each record list the groups and indices that its step read, and check at a skip that none lies in an era's gap. That finds it, but changes the stored format and what every commit carries.
- Leave a receipt in the groups that a step read, too. The successor would then throw, but so would steps whose inputs were long saved, and it changes the commit protocol.
