# Replacing a Dataset's first array dropped the coordinates that no variable uses

- **Showed:** they were gone, with no error.
- **Found by:** an independent model tester.
- **Cause:** they are stored as that array's labels, and only data variables were passed to its successor.
- **Fix:** so is any label with an axis that the array lacks.
- **Tests:** `test_a_replacement_keeps_coordinates_that_no_variable_uses`.
- **Cost:** none.
