# A join or an append moved the bounds of times

- **Showed:** `files/join_moves_time_bounds`: bounds that left their units to their coordinate got a later file's, with their numbers unchanged. No release had this.
- **Found by:** a tester (model) of the clients.
- **Cause:** a join takes the spelling of units that names a fraction, such as `kg kg-1` for `1`. The two colons of `00:00:00` passed for one.
- **Fix:** it takes a spelling only of the same units.
- **Tests:** the case.
- **Cost:** none.
- **Tried:** nothing else.
