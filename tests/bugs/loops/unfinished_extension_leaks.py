"""Promise (docs/program/growing.md): "If the function throws, the array stays as it was", and "the new part starts at index
`first`, and holds zeros". docs/guarantees.md: the catalog is linearizable.
"""


import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <chrono>
#include <cstdio>
#include <future>
#include <stdexcept>
#include <string>
using tarn::Index;
int main(int, char** arguments) {
  const std::string name = arguments[1];
  tarn::create<int>(name, tarn::Domain{2, 100}.growing());
  Index seen = 2;
  const auto add_to_all = [&] {
    try {
      tarn::step([&] {
        auto days = tarn::open<int, 2>(name);
        seen = days.domain().extent(0);
        tarn::forall(days.domain(), [=](Index day, Index k) { days(day, k) += 5; });
      });
    } catch (const tarn::Error&) {
    }
  };
  std::future<void> other;
  if (name == "before") add_to_all();
  try {
    tarn::extend<int, 2>(name, 1, [&](const auto&, Index) {
      if (name == "during") (other = std::async(std::launch::async, add_to_all)).wait_for(std::chrono::seconds(10));
      throw std::runtime_error("today's file is missing");
    });
  } catch (const std::runtime_error&) {
  }
  if (other.valid()) other.get();
  const auto longer = tarn::extend<int, 2>(name, 1, [](const auto&, Index) {});
  std::printf("%ld %d\n", seen, +longer(2, 0));
}
"""

program, cluster = rig.program(SOURCE), rig.Cluster()
if rig.must(program, "before", env=cluster.env).split() != ["2", "0"]:
    rig.undecided("the control failed")
seen, fresh = rig.must(program, "during", env=cluster.env).split()
rig.verdict(
    (seen, fresh) == ("2", "0"),
    f"the other thread saw the length {seen} of an array of 2, and the next new part holds {fresh}",
)
