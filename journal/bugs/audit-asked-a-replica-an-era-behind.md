# The simulator's audit failed on a replica that was an era behind

- **Showed:** at seeds 44201, 102344 and 128046, as "has gone back to before this snapshot" with no fault left.
- **Found by:** the simulator.
- **Cause:** the test was wrong. It reads each replica directly, and waited only for one that says that it is not the leader. One that has yet to apply the start of an era sees
  an index far beyond its own, which it can't tell from one of a lost history. Clients ask another replica then.
- **Fix:** the audit waits for that answer too, but only from a replica that had applied less than another. From any other it is still a violation, and one that never catches up fails for lack of progress.
- **Tests:** those seeds.
- **Cost:** none.
- **Tried:** sparing only a replica that has applied nothing. These had applied an earlier era.
