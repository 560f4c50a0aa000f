# Time units with the day first were read as other dates

- **Found by:** an independent test of imports.
- **Showed:** `formats/day_first_origin_shuffles_a_join`.
- **Cause:** the end of `31-01-2020` passed for a zone.
- **Fix:** a date that has another reading is refused, as is an impossible time of day or zone.
- **Tests:** the case, and `test_an_origin_with_another_reading`.
- **Cost:** files with different origins such as `2-01-01` must write the year in full.
