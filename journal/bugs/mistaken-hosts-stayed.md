# Hosts that were added by mistake could not be taken away

- **Found by:** an independent test of upgrades.
- **Showed:** on a cluster of one machine, `tarn drain` refused each of the last two hosts that had been added.
- **Cause:** it took one node at a time, and no cluster may have two machines.
- **Fix:** it takes several nodes in one change, and its refusal gives that command. The catalog refuses to go back to one machine if another holds a replica.
- **Cost:** a field in format 6.
- **Option that lost:** allowing two machines while one holds nothing. Old logs hold such refusals, and must replay as they ran, and `cluster.toml` can't list two.
- **Tests:** `operate/hosts_added_by_mistake_stay` and `catalog.Roster.TakesAddedMachinesAwayTogetherUnlessTheyHoldAReplica`.
