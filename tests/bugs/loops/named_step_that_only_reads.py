"""In any layout, a named step that only reads doesn't conflict, and is saved once. It fails if `settle` has said that it was not saved."""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <iostream>
#include <thread>
#include <tarn/tarn.hpp>
int main() {
  for (const tarn::Index block : {1, 7, 64}) {
    const std::string name = std::to_string(block);
    const auto a = tarn::create<long>(name, tarn::Domain(64).distributed(tarn::Distribution::block, {block}));
    const auto report = [&](const tarn::StepOptions& options, bool is_disturbed) {
      try {
        std::cout << tarn::step(options, [&] {
          const long seen = a(0);
          if (is_disturbed) std::thread([&] { a(0) = seen + 1; }).join();
        }) << " ";
      } catch (const tarn::Conflict&) {
        std::cout << "Conflict ";
      }
    };
    report({}, true);
    for (const bool is_disturbed : {true, false, false}) report(tarn::named(name), is_disturbed);
    try {
      tarn::step(tarn::named("settled " + name), [&] {
        std::thread([&, seen = +a(0)] { a(0) = seen + 1, std::cout << tarn::settle("settled " + name); }).join();
      });
    } catch (const tarn::Error&) {
      std::cout << " failed " << tarn::settle("settled " + name) << " ";
    }
  }
}
"""
)
said = Cluster(3).run(job).stdout
verdict(
    said == "1 1 0 0 0 failed 0 " * 3,
    f"with no name, with one, twice more undisturbed, and settled: {said}",
)
