"""A program that is compiled with -fprofile-generate runs its loops, or the error names that option."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main() {
  try {
    const auto ones = tarn::create<double>("ones", tarn::Domain(100));
    tarn::forall(ones.domain(), [=](tarn::Index k) { ones(k) = 1; });
    std::printf("%g", tarn::reduce(ones.domain(), tarn::sum, [=](tarn::Index k) { return ones(k); }));
  } catch (const tarn::Error& error) {
    std::printf("%s", error.what());
  }
}
"""

(rig.SCRATCH / "program.cpp").write_text(SOURCE)
done = rig.run(rig.TARN, "c++", "program.cpp", "-o", "program", "-fprofile-generate")
if done.returncode == 0:
    done = rig.Cluster().run("./program", limit=30)
said = done.stdout + done.stderr
rig.verdict(done.stdout == "100" or "profile-generate" in said, said[:250])
