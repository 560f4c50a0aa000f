# A table of weeks was stored a week off

- **Showed:** `2002-W09` was taken for the dates of `2002-W10`. Weekly periods as text, such as `2000-03-06/2000-03-12`, failed with a message about a time zone.
- **Found by:** reading the limits of [the fix that read weeks](unreadable-dates-went-by-position.md).
- **Cause:** a week fitted if any of three ways to count them did. dateutil took a range's end for a time and a zone.
- **Fix:** ISO 8601's form is counted as in ISO 8601. Any other has only the days on which all three ways agree. A range of days is read as one.
- **Tests:** `test_a_week_is_not_taken_for_its_neighbour` in `tests/python/test_agreement.py`.
- **Cost:** right labels by `%W` or `%U` are refused in years in which the ways differ. `%Y-W%W` can't be told from ISO 8601's form, and is read as that.
- **Tried:** nothing else.
