"""Domain::extent of an axis that does not exist throws a tarn::Error."""

import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <cstdio>
int main(int count, char**) {
  try {
    std::printf("it gave %ld", long(tarn::Domain(3, 4).extent(count + 1)));
  } catch (const tarn::Error&) {
    std::printf("tarn::Error");
  } catch (const std::exception& other) {
    std::printf("it threw %s", other.what());
  }
}
"""

said = rig.must(rig.program(SOURCE))
rig.verdict(said == "tarn::Error", said)
