"""A stencil with a static constant ends while another program keeps writing its array."""

import time

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <string>
[[gnu::noipa]] double work_out_weight() { return 0.5; }
int main(int, char** arguments) {
  const std::string kind = arguments[1];
  if (kind == "create") return tarn::create<double>("heat", tarn::Domain{1000, 1000}), 0;
  auto heat = tarn::open<double, 2>("heat");
  for (; kind == "write"; usleep(1000)) heat(0, 0) += 1;
  const tarn::Stencil<2> shape(1, {tarn::Edge::wrap, tarn::Edge::wrap}, 20);
  if (kind == "plain") {
    tarn::stencil(heat, shape, [](auto u) { return 0.5 * (u(-1, 0) + u(1, 0)); });
  } else {
    tarn::stencil(heat, shape, [](auto u) {
      static const double weight = work_out_weight();
      return weight * (u(-1, 0) + u(1, 0));
    });
  }
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
rig.must(program, "create", env=cluster.env)
rig.must(program, "static", env=cluster.env, limit=40)
writer = cluster.start(program, "write")
time.sleep(1)
began = time.time()
rig.must(program, "plain", env=cluster.env, limit=30)
plain = time.time() - began
done = cluster.run(program, "static", limit=40)
if writer.poll() is not None:
    rig.undecided("the writer ended")
rig.verdict(
    done.returncode == 0,
    f"beside a writer the plain stencil took {plain:.1f} s; with a static constant it exited {done.returncode} {done.stderr[-100:]}",
)
