# An append moved dates by two days

- **Found by:** an independent test of imports.
- **Showed:** proleptic times since the year 1 were appended unchanged to an array with the standard calendar.
- **Cause:** the check read both origins in the new times' calendar.
- **Fix:** each is read in its own.
- **Tests:** `formats/append_shifts_dates_between_calendars`.
- **Cost:** none.
