# One huge value in a coordinate let any two grids join

- **Found by:** an independent test of imports.
- **Showed:** `formats/huge_coordinate_lets_any_grid_join`.
- **Cause:** the rounding that was allowed grew with the largest value, and only coordinates of one axis were held to their spacing.
- **Fix:** it goes by the median size, and is at most a hundredth of the usual step between neighbours (`rounding.cpp`).
- **Tests:** the case, and `test_what_passes_for_rounding_in_a_curved_grid`.
- **Cost:** grids whose cells are only a few last bits wide must be equal.
