# `+=` outside a step ignored the rounding mode, and a huge `long double` left NaN

**Showed** in `bodies/lone_increment_rounds_to_nearest` and `bodies/long_double_increment_range`.

**Found by** a tester (model) of the fix for increments.

**Cause.** The store made the addition in its own modes. In a body, a `long double` became an infinite `double`.

**Fix.** In other modes than the default, the caller adds, and saves the sum with a compare-and-exchange. A finite increment beyond a
double's range fails the loop.

**Tests.** The cases.

**Cost.** In those modes a lone increment takes two round trips or more, and needs the right to read.

**Tried.** To refuse increments below the least double too would catch ordinary weights such as `expl(-800)`. A plain loop drops those
as well.
