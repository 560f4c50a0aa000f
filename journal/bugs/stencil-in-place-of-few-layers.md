# Sweeps in place overwrote each other

**Showed** as `bodies/stencil_in_place_of_few_layers`: wrong elements after 20 or more sweeps of radius 1, where an axis was short and clamped or reflected. No release has it.

**Found by** a checker (a model) that compared 960 random stencils with plain loops. Eight were wrong.

**Cause.** Each sweep in place moves its values back by a plane and by a row. The ring had room for the planes, and two to spare. The rows add up too, and a plane usually has
more rows than there are sweeps, as its halo grows with them. An axis that ends has no such halo.

**Fix.** The ring also has as many planes as the rows' moves pass.
