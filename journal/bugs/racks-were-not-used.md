# Replicas never moved for the sake of racks

- **Showed:** after one of three racks had been away, 20 of 37 groups kept two replicas in one rack. After one rack had grown to three, 7 of 13 did, and the catalog lay wholly in the first.
  Losing a rack then stopped the cluster, though `tarn status` had said that all was well.
- **Found by:** a tester (model).
- **Cause:** the planner kept a move from making the spread worse, but asked for none that made it better. It never balanced the catalog.
- **Fix:** spreading comes after repairs and before balancing. Each such move leaves fewer pairs of a group's replicas in one rack, so the moves end. Status and metrics name crowded groups.
- **Tests:** `catalog.Racks`, `store.Membership`, `growth/returned_rack_is_not_used` and `growth/added_racks_are_not_used`.
- **Cost:** a small rack among two or three holds a replica of every group. If only two machines lie outside the largest rack, the catalog shrinks from five replicas to three, and doesn't grow again.
