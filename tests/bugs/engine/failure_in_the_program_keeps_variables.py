"""A failed serial loop leaves its changes to variables if only the program itself could run it, as when its body calls `gmtime`.

Its error says so. journal/serial-loops-on-a-worker.md says why they are not undone.
"""

# Open bug: expected to fail.

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <ctime>
long days = 0;
void test(const std::string&) {
  try {
    tarn::forall(Domain{10}, [](Index k) {
      const std::time_t time = 0;
      days += std::gmtime(&time)->tm_mday;
      if (k == 7) throw std::runtime_error("a missing value");
    });
  } catch (const tarn::Error&) { std::printf("%ld", days); }
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "0", account(done))
