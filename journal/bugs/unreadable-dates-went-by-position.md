# Dates that could not be read went by position

- **Showed:** a table dated `sst_20000103.nc`, `2000-W03`, `DJF 2000` or `Mar` was assigned or appended to other dates, or backwards. So were dates to an array whose own are such text. Quarters could be swapped within a year.
- **Found by:** reading the limits of [the first fix](dates-as-text-were-not-compared.md).
- **Cause:** text that could not be read contradicted nothing.
- **Fix:** weeks, quarters, seasons, months' names and dates among other words are read. What is left, if it has a year, must tell the axis's steps apart by as much as can be read of it, or is refused with a message that says so.
  A tester (model) of this fix found `2000_01`, `2000M01` and names with a version refused, which are now read.
- **Tests:** `tests/python/test_agreement.py`.
- **Cost:** months in French are refused even if they are right. The three ways to count weeks differ by one, so a table that is a week off may pass. Text with neither a year nor a month's or season's name, such as `day 3`, names no date and still goes by position.
- **Tried:** on paper, to refuse all text that can't be read. That would catch hours and lead times, which pandas names `time`.
