"""A `create` takes no longer for all the arrays that its program has already made."""

# Open bug: expected to fail.
from _watch import PRELUDE
from rig import Cluster, must, program, verdict

built = program(
    PRELUDE
    + r"""
#include <ctime>
int main() {
  for (int thousand = 0; thousand < 10; ++thousand) {
    const std::clock_t began = std::clock();
    {
      std::vector<std::jthread> threads;
      for (int thread = 0; thread < 20; ++thread)
        threads.emplace_back([=] {
          for (int k = thread; k < 1000; k += 20) tarn::create<float>("station/" + std::to_string(1000 * thousand + k), Domain{64});
        });
    }
    std::printf("%.2f\n", double(std::clock() - began) / CLOCKS_PER_SEC);
  }
}
"""
)
seconds = [float(word) for word in must(built, env=Cluster().env).split()]
verdict(
    seconds[-1] < 0.1 + 3 * seconds[0],
    f"the program's processor seconds for each thousand arrays: {seconds}",
)
