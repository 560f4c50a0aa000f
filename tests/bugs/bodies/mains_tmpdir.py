"""A file that main put in $TMPDIR is not silently missing in a body."""


from _serial import check
from rig import SCRATCH

check(
    r"""
#include <filesystem>
#include <fstream>

std::filesystem::path staged() { return std::filesystem::temp_directory_path() / "gain.txt"; }
double read_gain() {
  double gain = 0;
  std::ifstream(staged()) >> gain;
  return gain;
}

void test() {
  std::ofstream(staged()) << 2.5;
  const auto out = fresh<double>("out", Domain(10));
#ifdef CONTROL
  tarn::forall(out.domain(), [=, gain = read_gain()](Index k) { out(k) = gain * (k + 1); });
#else
  tarn::forall(out.domain(), [=](Index k) { out(k) = read_gain() * (k + 1); });
#endif
  compare("scaled by the file's gain", out.get(), [](Index k) { return read_gain() * (k + 1); });
}
""",
    env={"TMPDIR": str(SCRATCH)},
)
