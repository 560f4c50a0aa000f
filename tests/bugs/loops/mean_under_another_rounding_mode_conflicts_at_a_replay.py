"""A step whose writing reduction gives a mean under another rounding mode is saved after a replay."""

from rig import Cluster, program, undecided, verdict

built = program(
    r"""
#include <tarn/tarn.hpp>
#include <cfenv>
#include <cstdio>
using tarn::Index;
int main(int, char** words) {
  const std::string mode = words[1];
  const auto a = tarn::create<double>(mode, tarn::Domain{3000});
  try {
    tarn::step([&] {
      if (mode == "upward") std::fesetround(FE_UPWARD);
      tarn::reduce(a.domain(), tarn::mean, [=](Index k) {
        char text[32];
        a(k) = std::snprintf(text, sizeof text, "%ld", k);  // So that it is not proved pure.
        return k == 0 ? 1.0 : 0.0;
      });
      std::fesetround(FE_TONEAREST);
      tarn::temporary<long>(tarn::Domain{4}).get();
    });
    std::printf("saved");
  } catch (const tarn::Error& error) {
    std::printf("%.150s", error.what());
  }
}
"""
)
cluster = Cluster()
if cluster.run(built, "nearest").stdout != "saved":
    undecided("the control was not saved")
said = cluster.run(built, "upward").stdout
verdict(said == "saved", said)
