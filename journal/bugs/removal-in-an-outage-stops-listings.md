# A removal during one group's outage stops listings

**Open.**

- **Found by:** an independent test of the fixes of recovery.
- **Showed:** `recovery/removal_in_an_outage_stops_listings`. `tarn ls` fails until the group is back. It worked in 0.4.0.
- **Cause:** so that no handle works once its name is seen gone, a listing waits until every group has dropped the removed array, even groups that have none of its blocks.
- **Tried:** nothing yet. The wait stays, since without it a removed array acknowledged writes.
