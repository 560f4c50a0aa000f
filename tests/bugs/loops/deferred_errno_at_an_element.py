"""A deferred loop's errno shows after the use of an element that has made it run."""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <cerrno>
#include <cmath>
#include <cstdio>
#include <tarn/tarn.hpp>
using tarn::Index;
int main() {
  const auto roots = tarn::create<float>("roots", tarn::Domain{1000});
  const auto fill = [=](Index k) { roots(k) = std::sqrt(static_cast<float>(k - 1)); };
  const auto check = [&](const char* name, auto use) {
    tarn::step(tarn::deferred, [&] {
      errno = 0;
      tarn::forall(roots.domain(), fill);
      use();
      tarn::step([] {});  // Whatever still waits runs here.
      std::printf("%s %s; ", name, errno == EDOM ? "shows" : "hides");
    });
  };
  check("a read", [&] { return +roots(5); });
  check("a double's increment", [&] { roots(5) += 0.1; });
  // So many that they and the loop can't all wait.
  check("writes", [&] { for (Index k = 0; k < 400'000; ++k) roots(5) = 1; });
  check("increments", [&] { for (Index k = 0; k < 400'000; ++k) roots(5) += 1.0F; });
}
"""
)
said = Cluster(3).run(job).stdout
verdict(said.count("shows") == 4, said)
