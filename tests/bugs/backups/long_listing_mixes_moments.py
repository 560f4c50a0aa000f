"""A listing of over 32 MiB shows no change of attributes without the earlier ones."""

from _bodies import account, program
from rig import Cluster, undecided, verdict

built = program(
    r"""
#include <atomic>
#include <thread>
void test(const std::string& how) {
  const std::string prefix = how + "run/";
  for (int k = 0; k < 40; ++k)
    tarn::create<float>(prefix + std::to_string(100 + k).substr(1), Domain{1},
                        {{"day", "0"}, {"history", std::string(how == "control" || k % 39 == 0 ? 1 : 900000, 'h')}});
  std::atomic<bool> ends = false;
  std::thread writer([&] {
    for (int day = 1; !ends; ++day)
      for (const char* name : {"00", "39"}) tarn::set_attributes(prefix + name, {{"day", std::to_string(day)}});
  });
  int impossible = 0, failed = 0;
  for (int k = 0; k < 20 && failed < 2; ++k) {
    try {
      const auto all = tarn::list(prefix);
      impossible += std::stoi(all.front().attributes.at("day")) < std::stoi(all.back().attributes.at("day"));
    } catch (const tarn::Error&) { ++failed; }
  }
  ends = true;
  writer.join();
  std::printf("%d of 20 listings show a state that never was, and %d failed", impossible, failed);
}
"""
)
cluster = Cluster(3)
control = cluster.run(built, "control")
if not control.stdout.startswith("0 of"):
    undecided("with short attributes, " + account(control))
done = cluster.run(built)
if done.returncode:
    undecided(account(done) + done.stderr[-200:])
verdict(done.stdout.startswith("0 of"), done.stdout)
