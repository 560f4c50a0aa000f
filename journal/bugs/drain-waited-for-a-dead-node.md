# `tarn drain` waited for ever, in silence, beside a dead node

- **Found by:** a developer, among the leads about growth.
- **Showed:** with one of four nodes dead, draining another neither ended nor said why.
- **Cause:** a move needs every replica that stays, and no node was left to replace the dead one. The command watched only for full disks.
- **Fix:** after 15 s with no progress it names the silent nodes. It fails if nothing has moved for 45 s longer than `repair_after_s`. The drain goes on in the background.
- **Cost:** while the map stands still, the command asks every node for its status every 3 s.
- **Option that lost:** moving without the dead voter would leave the group with two copies, and the operator would then delete a third.
- **Tests:** `operate/drain_beside_a_dead_node`.
