# Dates that could not be read went by position

- **Showed:** a table dated `sst_20000103.nc`, `2000-W03`, `DJF 2000` or `Mar` was assigned or appended to other dates, or backwards. So were dates to an array whose own are such text. Quarters could be swapped within a year.
- **Found by:** reading the limits of [the first fix](dates-as-text-were-not-compared.md).
- **Cause:** text that could not be read contradicted nothing.
- **Fix:** weeks, quarters and seasons are read. Other text that has a year or a month's name is searched for the date that is expected of it (`_mentions.py`), finely enough to tell the axis's steps apart, or is refused.
  Months' names are also compared with an axis of the months 1 to 12.
- **Tests:** `tests/python/test_agreement.py`, `python/months_sorted_by_name` and `python/right_labels_are_refused`.
- **Cost:** months in French are refused even if they are right. A table's text that names no date, such as `day 3`, is [checked by its numbers](vague-labels-went-by-position.md).
- **Tried:** to cut the date out of a label and read it. Testers (models) found over a dozen right forms that this refused. On paper, to refuse all text that can't be read. That would catch hours and lead times, which pandas names `time`.
