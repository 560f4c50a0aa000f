# Python's appends altered values and labels

- **Showed:** a second forecast got the first one's start. Time bounds were rounded to float32. A mask took 5.
- **Found by:** an independent test of file formats.
- **Cause:** appends from Python had weaker checks than those of files, and a mask was checked as int8.
- **Fix:** a single-valued coordinate must agree. Labels widen, attributes are merged by the code for files, and labelled values may not be rounded. A mask takes 0 and 1, and a task's float32 no overflow.
- **Tests:** `xarray/python_append_*`, `xarray/masks_store_other_numbers` and `tests/python/test_saved_as_given.py`. `test_an_append_agrees_in_all_that_it_names` expected another start to be accepted, and now expects a refusal.
- **Cost:** such appends now raise.
- **Tried,** on paper: to drop the differing coordinate, as a join does. The array has its only copy.
