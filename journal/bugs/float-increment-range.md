# A double that was added to a float element was cut to float's range

**Showed** as `bodies/float_increment_range`: a million increments of 5e-46 left 0, and 1e39 - 1e39 left NaN.

**Cause.** The body split the double into floats, although terms travel as doubles.

**Fix.** It logs the double itself. A `long double` is split into doubles, so it is still cut to their range.

**Tests.** The case, and the scenario `Loops.AddDoublesOfAnySizeToFloats`. **Cost.** None.
