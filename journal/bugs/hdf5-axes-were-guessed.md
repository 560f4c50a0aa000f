# Coordinates landed on the wrong axes of an HDF5 dataset

- **Found by:** an independent test of imports.
- **Showed:** on a square grid, y and x were swapped if the first axis had no dimension scale. In a file with links to two others, one's variable got the other's coordinates.
- **Cause:** netcdf-c ignores attached scales unless the first axis has one, and guesses by length. It also takes dimensions of linked files for one if their numbers are equal.
- **Fix:** Tarn reads each axis's attached scale itself. It keeps a guess only if the length fits one axis and one scale. Any other axis has no name.
- **Tests:** `formats/hdf5_scales_land_on_other_axes` and `files.test_hdf5_scales`.
- **Cost:** unattached scales, and coordinates of one dimension that have none, no longer label a square grid.
- **Tried:** that alone dropped 2-D latitudes without scales, unmentioned (`formats/two_dimensional_latitudes_vanish`). Such a coordinate now takes its
  variable's axes that have its lengths, and is left out with a warning if that leaves a choice.
- **A second independent test** found three guesses left. A coordinate kept the made-up names that netcdf-c had given it, or took a scale that fitted its own
  shape alone. And beside an attached first axis, netcdf-c gave the others any names, even one twice. Now one rule places every axis that has no scale attached
  (`formats/hdf5_coordinates_lie_along_the_wrong_axis`, `formats/hdf5_axes_share_one_name`). In 200 drawn files, no coordinate was then misplaced.
- **A third** found that unattached scales were missed beside an attached first axis, as Tarn only checked netcdf-c's guess. It now looks for the scale itself
  (`formats/hdf5_scales_vanish_beside_an_attached_time`). The made-up names there also differed between like files, which then did not join
  (`formats/alike_hdf5_files_cannot_be_joined`), so none is kept.
- **A regression of that rule,** from the same test: names as wide as an axis is long were laid along it. They are left out with a warning again.
