# Saves went at a slow link's pace while replicas moved

- **Found by:** an independent test of recorded requests.
- **Showed:** beside a node that was set aside for a link of 10 Mbit/s, saves of 0.2 s took 10 to 20 s once a drain, an addition or a repair began.
- **Cause:** while a group's members changed, each upload waited for every member that was not stalled, even one that was set aside. A slow link
  finishes some copy each second, so it never counted as stalled.
- **Fix:** such a node is spared during a change too, if a majority of the voters work without it.
- **Cost:** a move to a node that is then set aside waits until that node has fetched what it missed.
- **What stays:** one save can still wait 6 to 12 s, as the last groups leave such a node. No upload is pending then, and the cause has not been found.
  `network/saves_wait_for_a_slow_node_while_replicas_move` shows it, and is expected to fail.
- **Tests:** `blobs.Upload.SparesAReplicaThatIsSetAsideWhileItsGroupMoves`.
