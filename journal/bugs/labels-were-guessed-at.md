# Labels were guessed at

- **Showed:** a series of the levels 1000, 850 and 500 whose index had no name was stored upside down. Weeks written by `%Y-W%W` were stored a week early, and January 1 to 3 as the first days of three months.
- **Found by:** a review (model) of the known issues.
- **Cause:** whole numbers with no name were taken for rows' numbers, and text passed under whichever reading fitted. Each earlier fix had added readings, and so ways for wrong labels to fit.
  Indexes of several levels, and axes named `dim_0`, were not compared at all. A file's axis of another name could have any other labels.
- **Fix:** labels must be a coordinate's own values, dates, periods, intervals, dates in ISO 8601, or pandas' default index. The refusal names `pd.to_datetime` and `np.asarray`.
  The three modules that read and searched text are gone.
- **Tests:** `tests/python/test_agreement.py`, `python/unnamed_levels_go_by_position` and `python/dates_read_two_ways`. Tests that required a guess to be taken now require its refusal, and that the converted labels are taken:
  `python/right_labels_are_refused`, `python/row_numbers_are_no_labels`, `python/grouped_means_of_pandas` and `python/hours_named_after_their_dates`.
- **Cost:** tables whose labels were right, such as `31 Jan 2000`, `850 hPa` or a sorted table's row numbers, need one more line.
- **Tried:** on paper, to take text that has only one reading. `2000-W05` and `2001-02` each look as if they had one, and have two.
