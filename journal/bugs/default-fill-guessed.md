# NetCDF's default fill was taken one way without asking

- **Showed:** real values became NaN, and unwritten cells data (`files/default_fill_is_guessed`).
- **Cause:** a variable that ended early was given a `_FillValue`. Coordinates and floats ignored `--fill`. With `_Unsigned`, the fill was data.
- **Fix:** absent records are masked by their place. `--fill` wins everywhere. The import asks about a fill that is read with the other
  sign, and about one in an unsigned coordinate or a 16-bit axis.
- **Tests:** the case, and `tests/files/test_readings.py`. One row of `test_values` required 32769 from an `_Unsigned` short that holds the
  default fill, which the manual says has two readings. It moved to `test_what_has_two_readings_needs_a_choice`, which checks both.
- **Cost:** such files need `--fill`.
