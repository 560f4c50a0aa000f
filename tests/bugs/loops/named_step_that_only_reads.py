"""A step that writes nothing is untouched by other programs' changes, also if it has a name.

Promise: the manual of 0.2.0, "anything, if the step writes nothing | nothing: it sees one snapshot throughout" (D41).
Cause: Chain::save commits every named step, and Chain::commit claims that all it has read is unchanged.
"""

# Open bug: expected to fail.

from rig import Cluster, program, verdict

job = program(
    r"""
#include <iostream>
#include <thread>
#include <tarn/tarn.hpp>
int main() {
  const auto a = tarn::create<long>("a", tarn::Domain(64));
  for (const tarn::StepOptions& options : {tarn::StepOptions{}, tarn::named("report")}) try {
    std::cout << tarn::step(options, [&] {
      const long seen = a(0);
      std::thread([&] { a(0) = seen + 1; }).join();
    }) << " ";
  } catch (const tarn::Conflict&) {
    std::cout << "Conflict ";
  }
}
"""
)
said = Cluster(3).run(job).stdout
verdict(said == "1 1 ", f"without a name, and with one: {said}")
