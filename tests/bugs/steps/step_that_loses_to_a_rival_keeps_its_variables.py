"""A step that returns false, as a rival has saved its name first, has left no serial body's change to a variable."""

from _bodies import program
from rig import Cluster, verdict

built = program(
    r"""
#include <thread>
long days = 0;
void test(const std::string&) {
  const auto total = fresh<long>("total", Domain{1});
  for (const std::string how : {"adds", "reads", "async", "unchanged"}) {
    const auto name = tarn::named("job/" + how);
    const auto day = [&] {
      if (how != "unchanged") tarn::forall(Domain{2}, [](Index) { ++days; });
      total(0) += how == "reads" ? +total(0) : 1;
      std::thread([&] { tarn::step(name, [&] { total(0) += 1; }); }).join();
    };
    days = 0;
    try {
      const bool is_saved = how == "async" ? tarn::step_async(name, day).wait() : tarn::step(name, day);
      std::printf("%d,%ld ", is_saved, days);
    } catch (const tarn::VariablesChanged&) {
      std::printf("told,%d ", tarn::step(name, day));
    }
  }
  std::printf("%ld", +total(0));
}
"""
)
said = Cluster().run(built).stdout
verdict(said == "told,0 told,0 told,0 0,0 4", f"[saved, days] for each kind, and the total: {said}")
