"""A long listing ends, and holds every array that stood throughout, while another thread creates arrays.

Promise: docs/guarantees.md, "Creating, removing, renaming and listing arrays are linearizable".
"""


from rig import Cluster, program, verdict

exe = program(
    r"""
#include <atomic>
#include <chrono>
#include <cstdio>
#include <string>
#include <tarn/tarn.hpp>
#include <thread>
void list(const char* when) {
  try {
    std::printf("%s: %s; ", when, tarn::list("").size() >= 40 ? "ok" : "short");
  } catch (const tarn::Error& error) {
    std::printf("%s: %s; ", when, error.what());
  }
}
int main() {
  for (int k = 0; k < 40; ++k)
    tarn::create<int>("m" + std::to_string(k), tarn::Domain{1}, {{"a", std::string(1'000'000, 'x')}});
  list("quiet");
  for (const int pause_ms : {0}) {
    std::atomic<bool> done = false;
    std::thread maker([&] {
      for (int k = 0; !done; ++k) {
        tarn::create<int>("z" + std::to_string(pause_ms) + "/" + std::to_string(k), tarn::Domain{1});
        std::this_thread::sleep_for(std::chrono::milliseconds(pause_ms));
      }
    });
    list(("pause " + std::to_string(pause_ms)).c_str());
    done = true;
    maker.join();
  }
}
"""
)
done = Cluster(3).run(exe)
verdict(done.stdout.count(": ok") == 2, done.stdout + done.stderr)
