# A wrong date was appended if it was text

- **Showed:** values dated `"2000-01-03"` were appended as January 2. A table whose dates were text or numbers like 20000103 was assigned to other days, or backwards.
  So were years and `pandas.cut`'s bands in the wrong order, and an array whose own dates are text took any date. Hours such as `"1200"` passed for years, which transposed their table.
- **Found by:** a tester (model) of the fix for [appends](append-compared-too-little.md), and the rest by reading.
- **Cause:** what was not of the coordinate's own sort counted as not comparable, and went by position. So did any date beside a fraction of a month.
- **Fix:** text is read as far as it goes, to a year, a day or a second, and becomes a span in the array's calendar (`_spans.py`). The two sides' spans must overlap.
  `01/02/2000` may be read either way, but all labels in the same way.
  A tester (model) of this fix found basins' codes, such as 17010101, taken for dates. Digits, and a year with a month, now mark an axis as time only if it is named so.
  Another found days of the year, GrADS's form, nullable integers and years of two digits unread, and series of winters misread. A short year takes the century nearest to the array's date.
- **Tests:** `tests/python/test_agreement.py`, and `python/ids_that_look_like_dates`.
- **Cost:** a lone winter that is written `2000-01` is taken for January, and may be refused. Other text has [its own fix](unreadable-dates-went-by-position.md).
- **Tried:** on paper, `pandas.to_datetime`. It lacks February 30 and the years before 1678, and forgets how fine the text was.

Reading days of the year then transposed tables with IDs such as `2019-001`, which a tester (model) of that fix found. The axis's name now decides
for those too (`python/ids_that_look_like_days`).
