"""A serial loop waits its turn behind another thread's exclusive step, while that waits for a third thread."""

from rig import Cluster, program, verdict

job = program(
    r"""
#include <unistd.h>
#include <cstdio>
#include <future>
#include <thread>
#include <tarn/tarn.hpp>
int visits;
int main() {
  const auto a = tarn::create<long>("a", tarn::Domain(4));
  std::promise<void> locked;
  const std::jthread stepper([&] {
    tarn::step(tarn::exclusive(a), [&] {
      locked.set_value();
      a(0) = std::async(std::launch::async, [] { return sleep(6), 7; }).get();
    });
  });
  locked.get_future().wait();
  tarn::forall(tarn::Domain(1), [=](tarn::Index) { a(1) = a(0) + ++visits; });
  std::printf("%ld", +a(1));
}
"""
)
done = Cluster().run(job)
verdict(done.stdout == "8", done.stdout + done.stderr)
