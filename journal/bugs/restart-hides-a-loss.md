# A restart during a repair hid a loss

**Showed** in the simulator's drill of an accepted loss, in 2 of 113,000 seeds (109052 and 110906 at 6aee2019). Two of a group's three disks were
wiped while the third lagged, and a wiped node lost power again during the recovery. The group then resumed in its old epoch. No array was put in
doubt, and a saved counter read as 0.

**Causes.** The two seeds looked alike, but had different causes. In both, a replica that had lost its log stopped saying so.

1. A child of a split took the condition with which its parent's replica had started. Once the parent had been repaired, a restart made it
   intact, its checkpoint repeated the birth, and the empty child became intact too. This needed no accepted loss at all.
2. A replica whose floor only the operator's word had set became trusted on reaching it. Only a flag in memory still told of the loss. Peers took
   its report for that of a sound replica, and one of them was elected without its vote. In that seed the floor was empty, because the replica knew
   only the voters that its group was born with. With no split, a power cut of three wiped nodes just after the loss was accepted did the same.

We first suspected the catalog's list of doubts, which had changed last. The trace ruled that out, as the new leaders' terms were of epoch 0.

**Fix.** Damage stays on record until something else records it.

- A birth that the parent's stored checkpoint repeats gives the child no condition. The child was saved before that checkpoint.
- A repaired replica is stored as whole only once it has applied its floor, and so has saved any children as damaged. This window was found by
  reasoning, and no seed showed it.
- After an accepted loss, a replica reports and stores its damage until it leads, or has a commit from its leader's term.

**Tests.** `Births.ThatACheckpointRepeatsDoNotVouchForTheChild`, `FiveCores.ARepairedLogIsStoredAsWholeOnlyOnceItsFloorIsApplied` and
`Recovery.APowerCutDoesNotHideAnAcceptedLoss` fail without the fixes. Both seeds pass, with the drill unchanged.

**Two more ways** were found by reasoning in a review of that fix. No seed had shown them.

- The surviving replica had been paused while it led, and the other two had gone on without it before they were wiped. Their loss was accepted
  while it slept. When it woke they followed it in its old term, so there was no election to begin an epoch. A verdict that rests on an accepted
  loss now enters a later term than any that was reported. See `Recovery.ALeaderThatSleptThroughAnAcceptedLossDoesNotHideIt`.
- A child's loss was accepted just before its parent repeated its birth. The birth then took the child's present condition for the one that it
  had started with. See `Births.ThatFollowAnAcceptedLossDoNotVouchForTheChild`.

**Cost.** A repair writes at most two more small records. A power cut within a round trip of accepting a loss can make the operator accept it again.
