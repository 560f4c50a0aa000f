# Replacing disks in turn could lose a block that was being saved

- **Showed:** in seed 168412 of the simulator, no node had the blob that a group's log named. In seed 23148 a group lost two voters' disks at once.
  In both, each disk was replaced only once the last node was `up`.
- **Found by:** the simulator's sweep of 200,000 seeds.
- **Cause:** a returning node judged what it should hold by what was written down already. The leader had counted a copy of an upload on the disk
  that was then emptied, and named it in the log after that node had taken stock. And the map forgets the first target of a move that is redirected,
  though that node may still vote.
- **Fix:** a returning replica also owes its peers' uploads, and then takes stock at its leader's index. A returning node asks the leader of each
  moving group whether it is a member.
- **Tests:** `Custody.AnEmptiedNodeIsNotUpBeforeItHoldsUploadsThatAwaitTheirCommit` and
  `Custody.AnEmptiedVoterThatARedirectedMoveLeftBehindAwaitsItsBlocks`. Two tests of `Custody` lost an upload by replacing disks in turn, which
  no longer loses it. They now lose it by full disks and by a lost index, and assert what they did.
- **Cost:** two more round trips for each replica before its node is `up`. While a moving group has no leader, no node that restarts is `up`.
- **Tried:** nothing else. Keeping former targets in the map would be more exact, but changes its format and every user of it.
