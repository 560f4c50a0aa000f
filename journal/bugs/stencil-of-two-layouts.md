# A stencil refused arrays that were created over one domain

**Showed** in `manual/one_domain_two_layouts`.

**Found by** the review of 0.2.0.

**Cause.** A new array is laid beside a larger open one, so equal domains can get different layouts. A tile writes whole blocks of every
swept array.

**Fix.** Such arrays are swept by elements, as a serial stencil is, but in parallel.

**Tests.** The case, and `CoupledStencils.MayHaveDifferentLayouts`, which replaces the check for the refusal.

**Cost.** Those sweeps are slow.

**Tried.** One layout for each domain would mend no stored array, and would part new ones from their neighbours.
