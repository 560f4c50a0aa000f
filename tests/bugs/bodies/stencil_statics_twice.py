"""A serial stencil that conflicts and is run again makes its changes to statics twice.

Promise: docs/program/loops.md, `main` sees a body's changes to statics "if the loop succeeds", and other programs "come
wholly before or wholly after the loop"; docs/program/stencils.md, "All the sweeps are one loop".
What happens: the body counts its calls in a global, while another thread changes an input. The count is a multiple
of the right one. A forall in the same position (the control) counts once.
Expected: elements times sweeps.
How often: in nearly every run.
Cause: caller/library/stencils.cpp, run_stencil, runs the sweeps as a step that it repeats on Conflict, and each sweep's
statics have been taken back by then. A failure in a later sweep leaves them too.
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
#include <thread>

long updates = 0;

void test() {
  constexpr Index n = 200000;
  const auto heat = fresh<double>("heat", Domain(n)), source = fresh<double>("source", Domain(n));
  const std::jthread gauge([=](std::stop_token stop) {
    for (int k = 0; k < 300 && !stop.stop_requested(); ++k) source(0) += 1;
  });
#ifdef CONTROL
  for (int sweep = 0; sweep < 2; ++sweep) tarn::forall(heat.domain(), [=](Index k) { ++updates, heat(k) = source(k); });
#else
  tarn::stencil(heat, tarn::Stencil<1>(1, {tarn::Edge::wrap}, 2), [](auto u, auto s) { return ++updates, u(1) + s(0); }, source);
#endif
  compare("updates", updates, 2 * n);
}
"""
)
