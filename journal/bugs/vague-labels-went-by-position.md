# A table was stored under coordinates that its labels don't name

- **Showed:** `day 3`, `day 2`, `day 1` went to January 1 to 3. So did the months 1, 2, 3 to April to June, and under another index name or none, Paris and Rome to Oslo and Bergen, and any latitudes to any others.
- **Found by:** reading the limits of [the fix for dates that can't be read](unreadable-dates-went-by-position.md).
- **Cause:** labels were refused only if they were known to contradict the axis's.
- **Fix:** where an axis has a coordinate, a table's labels must be known to stand for it (`stand_for` in `_agreement.py`). The message shows both, and names `np.asarray`.
- **Tests:** `test_a_tables_labels_must_name_the_elements` and the four after it in `tests/python/test_agreement.py`, and `python/vague_labels_pass_for_others`.
- **Cost:** a table that is in the right order, but whose labels don't show it, is refused: decimal years, or stations' names for an array that has only their numbers, or a lone row that has its variable's name.
  Labels 0, 1, 2 on a time axis, or under another name, are taken for the rows' numbers.
- **Tried:** a first version refused numbers that pandas holds as objects, times of day, `1e-05` and `lat_-10`, took `10S` for 10 degrees north, and needed 43 s for 100,000 dates beside other coordinates.
