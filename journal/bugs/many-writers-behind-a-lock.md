# Writers beyond a group's room to wait got an error

**Showed as** `stress/many_writers_behind_lock`: of 4,200 writers behind an exclusive step, 104 failed after 30 s.

**Cause.** A group that has no room for another waiter answers `kBusy`, which the client repeated only until its deadline.

**Fix.** For an element or a lock, that answer starts the deadline again, since the group is serving.

**Test.** `store.LargeRequests.MoreWritersThanAGroupHasRoomForOutwaitALock` stands for the case, which takes 40 s.

**Cost.** Each such writer asks four times a second. They are not served in order.
