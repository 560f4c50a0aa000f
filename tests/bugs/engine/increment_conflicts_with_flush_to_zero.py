"""A step that only increments a float doesn't conflict, also if its thread flushes denormals to zero."""

from rig import Cluster, program, undecided, verdict

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <xmmintrin.h>
#include <cstdio>
#include <cstdlib>
int main(int count, char** words) {
  if (count > 1) return tarn::open<float, 1>("total")(1) += 1, 0;
  const auto total = tarn::create<float>("total", tarn::Domain(2));
  const auto attempt = [&](auto increment) {
    try {
      tarn::step([&] {
        total(0) += increment;
        if (std::system((std::string(words[0]) + " rival").c_str())) std::abort();
      });
      std::puts("merged");
    } catch (const tarn::Conflict&) {
      std::puts("Conflict");
    }
  };
  attempt(1.0F);
  _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  attempt(1.0F);
}
"""
said = Cluster(3).run(program(SOURCE)).stdout.split()
if said[:1] != ["merged"] or len(said) != 2:
    undecided(f"the control gave {said}")
verdict(said[1] == "merged", f"+= with flush-to-zero: {said[1]}")
