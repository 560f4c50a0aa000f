# A time zone with one digit shifted appended dates

- **Showed:** a noleap day was stored six hours early.
- **Found by:** an independent model tester.
- **Cause:** cftime ignores such a zone, and the append went through pandas, which doesn't.
- **Fix:** opening, comparing and appending all normalise the zone, and use cftime.
- **Tests:** `xarray/append_in_a_time_zone_shifts_noleap_dates`.
- **Cost:** such an array now opens with its zone applied, as CF says.
