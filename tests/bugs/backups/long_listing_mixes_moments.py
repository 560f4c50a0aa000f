"""A long listing shows a later change of attributes without an earlier one.

Promise: the manual of 0.3.0 (9c2dd48), where a listing was linearizable or failed, though that release had this bug too. docs/guarantees.md now excuses it: "each array's
attributes and length may be from any moment of the call".
What happens: a writer marks `run/00` with the day that it has finished, and only then `run/39`. Each array has 900 KB of attributes.
A reader's `tarn::list` shows `run/39` at a later day than `run/00`, which was never so.
Expected: the first mark is never behind the second, or an error.
How often: always (3 of 3).
Cause: from docs/internals/catalog.md. A listing of over 32 MiB is read in parts, and starts again only if a name changes between two.
"""

# Open bug: expected to fail.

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
