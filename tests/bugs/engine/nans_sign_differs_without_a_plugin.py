"""With a compiler that has no plugin, the sign of a NaN that a body computes and reads through a union is the same in every layout."""

# Open bug: expected to fail.

import os

from _bodies import account, program
from rig import SCRATCH, Cluster, verdict

compiler = SCRATCH / "other-g++"
compiler.write_text('#!/bin/sh\n[ "$1" = --version ] && exec echo "g++ 99.1.0"\nexec g++ "$@"\n')
compiler.chmod(0o755)
os.environ["TARN_CXX"] = str(compiler)
built = program(
    r"""
void test(const std::string&) {
  for (const Index block : {100000, 4096, 1001}) {
    const auto cells = Domain(100000).distributed(tarn::Distribution::block, {block});
    const auto a = fresh<double>("a", cells), b = fresh<double>("b", cells), out = fresh<double>("out", cells);
    a.put(std::vector<double>(100000, NAN));
    b.put(std::vector<double>(100000, -NAN));
    tarn::forall(cells, [=](Index k) {
      const union { double number; long bits; } both{0.3 * a(k) + 0.7 * b(k)};
      out(k) = both.bits < 0;
    });
    std::printf("%ld ", std::ranges::count(out.get(), 1.0));
  }
}
"""
)
done = Cluster(3).run(built)
counts = done.stdout.split()
verdict(len(counts) == 3 and len(set(counts)) == 1, account(done))
