# Emptied nodes that replayed a split resumed a child from its first state

- **Found by:** a reading of the code, after [a like bug](emptied-nodes-began-a-child-again.md). It was then shown on real nodes.
- **Showed:** `recovery/emptied_nodes_begin_a_rival`, in about half of its runs. Nine nodes had grown from three, and two founders lost their disks.
  After `--accept-loss`, blocks were lost that a third disk held.
- **Cause:** the emptied nodes applied the parent's entry again, and so bore each child with its first voters and state. The operator's word reached every
  recovering replica, and these took the reports of the first voters for all that there was.
- **Fix:** the command gives the voters of every group's best log. A replica asks those too, and accepts a loss only if its best report names them.
- **Cost:** if a group's voters change while the command runs, and it then needs a loss accepted, the command must be run again.
- **Option that lost:** withholding the word from groups that serve would not protect a child that has itself lost two disks.
- **Tests:** that case, and `store.Splitting.NodesThatReplayItWhileALossIsAccepted...`, which fails every time without the fix.
