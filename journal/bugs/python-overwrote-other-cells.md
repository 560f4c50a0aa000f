# Python wrote to cells that the values or the mask did not name

**Showed:** `python/mask_with_other_coordinates` blanked the other hemisphere, `python/times_in_other_units` overwrote another year,
and `python/same_times_refused` refused the array's own times.

**Cause:** masks were lined up by their axes' names alone. Coordinates were compared as plain lists, without their units.

**Fix:** values and masks go through one check. It takes each side's numbers with their units and calendar, decodes both if those
differ, and compares dates whatever their class or resolution.

That first fix missed places that are named only by another coordinate, such as `name(station)`
(`python/stations_in_another_order`). Those now count along axes that have none of their own.

**Tests:** the cases, and `tests/python/test_alignment.py`, with sources in memory, stored and computed.

**Cost:** a named mask reads the array's coordinates. Times in differing units need xarray. **Failed attempts:** none.
