"""A body that polls for the work of a thread of main's gets it, however it waits. A long computation goes on."""

from _serial import build
from rig import Cluster, undecided, verdict

built = build(
    "subject",
    r"""
#include <atomic>
#include <ctime>
#include <thread>
using namespace std::chrono_literals;

std::atomic<int> asked, answered;

void ask(auto wait) {
  const int number = ++asked;
  while (answered < number) wait();
}

void test() {
  std::thread([] {
    for (;; std::this_thread::sleep_for(1ms)) answered = asked.load();
  }).detach();
  const auto served = [](auto body) {
    tarn::forall(Domain(2), body);
    compare("answers", answered, 2);
  };
  const std::string how = std::getenv("HOW");
  if (how == "sleep") served([](Index) { ask([] { std::this_thread::sleep_for(50ms); }); });
  if (how == "yield") served([](Index) { ask(std::this_thread::yield); });
  if (how == "spin") served([](Index) { ask([] {}); });
  if (how == "thread")
    served([](Index) { std::thread([] { ask([] { std::this_thread::sleep_for(50ms); }); }).join(); });
  if (how != "compute") return;
  tarn::forall(Domain(1), [](Index) {
    ++asked;
    volatile double sum = 0;
    for (const std::time_t end = std::time(nullptr) + 15; std::time(nullptr) < end;) sum = sum + 1;
  });
  compare("a long computation", asked, 1);
}
""",
)
if built.returncode:
    undecided(f"it does not compile: {built.stderr[-300:]}")
cluster = Cluster(3)
runs = {
    how: cluster.start("./subject", env={"HOW": how})
    for how in ("sleep", "yield", "spin", "thread", "compute")
}
said = {how: child.communicate(timeout=120)[0].strip() for how, child in runs.items()}
verdict(all(line.startswith("same") for line in said.values()), str(said))
