# A program's append took values that a join would refuse

- **Showed:** `files/append_skips_other_coordinates` took another height, and WRF's time twice. It also took other units, projections and two-dimensional coordinates, a station's name twice, and values whose own date was not the one in `coords`. C++ took bounds with their axes swapped.
- **Found by:** a tester (model) of the clients.
- **Cause:** an append was checked as an assignment is, and only the axis's own numbers were kept in order.
- **Fix:** every coordinate that says where the values are is compared. The rules for units and meanings are now a library that Python links too, so C++, Python and imports share them.
- **Tests:** the case, `files/extend_ignores_units`, `python/append_bounds_in_other_units`, and `tests/python/test_sources.py`.
- **Cost:** Python loads UDUNITS. Values whose attributes are out of date, as after `tas - 273.15`, need `np.asarray`.
- **Tried:** to compare units as text would refuse `m/s` for `m s-1`.
