"""Domain::extent of an axis that does not exist throws std::out_of_range.

Promise: docs/program/errors.md, "Everything that the library throws is a `tarn::Error`".
Cause: include/tarn/domain.hpp uses std::array::at.
"""

# Open bug: expected to fail.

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
