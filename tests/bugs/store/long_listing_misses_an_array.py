"""A listing of 40 MB shows one moment, though an array is being renamed.

Promise: docs/guarantees.md, "Creating, removing, renaming and listing arrays are linearizable".
"""

from rig import Cluster, program, verdict

exe = program(
    r"""
#include <atomic>
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
#include <thread>
int main() {
  const std::size_t count = 40;
  for (std::size_t k = 0; k < count; ++k)
    tarn::create<int>("m" + std::to_string(k), tarn::Domain{1}, {{"a", std::string(1'000'000, 'x')}});
  tarn::create<int>("a", tarn::Domain{1});
  std::atomic<bool> done = false;
  std::thread renamer([&] {
    while (!done) tarn::rename("a", "z"), tarn::rename("z", "a");
  });
  int wrong = 0;
  for (int round = 0; round < 10; ++round) wrong += tarn::list("").size() != count + 1;
  done = true;
  renamer.join();
  std::printf("%d\n", wrong);
}
"""
)
done = Cluster(3).run(exe)
wrong = done.stdout.strip() or done.stderr
verdict(wrong == "0", f"{wrong} of 10 listings missed or repeated the array that was being renamed")
