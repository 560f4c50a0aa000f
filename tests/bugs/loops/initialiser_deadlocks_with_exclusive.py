"""Loops that initialise statics end, beside an exclusive step that another thread's save waits for."""


import rig

SOURCE = r"""
#include <tarn/tarn.hpp>
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include <thread>
#ifdef CONTROL
#define STATIC
#else
#define STATIC static
#endif
using tarn::Index;

int main() {
  for (const char* name : {"a", "b", "big"}) tarn::remove(name);
  const auto a = tarn::create<double>("a", tarn::Domain(8)), b = tarn::create<double>("b", tarn::Domain(1));
  const auto big = tarn::create<double>("big", tarn::Domain(1000000));
  std::atomic<bool> is_locked = false, has_begun = false;
  std::thread other([&] {
    tarn::step(tarn::exclusive(a), [&] {
      is_locked = true;
      while (!has_begun) usleep(1000);
      sleep(4);
      tarn::forall(a.domain(), [=](Index k) {
        STATIC const std::vector<double> table(3, 1.0);
        a(k) = table[k % 3];
      });
    });
  });
  while (!is_locked) usleep(1000);
  tarn::step_async([&] {
    tarn::forall(big.domain(), [=](Index k) { big(k) = std::sin(k); });
    a(0) = 5;
  });
  has_begun = true;
  tarn::step_async([&] {
    tarn::forall(b.domain(), [=](Index k) {
      sleep(1);
      STATIC const std::vector<double> table(3, 2.0);
      b(k) = table[k % 3];
    });
  }).wait();
  other.join();
  std::printf("%g %g\n", tarn::reduce(a.domain(), tarn::sum, a), double(b(0)));
}
"""
cluster = rig.Cluster()
control = cluster.run(rig.program(SOURCE, "-DCONTROL", name="control"), limit=25)
if control.stdout != "12 2\n":
    rig.undecided(f"the control: {control.stdout + control.stderr}")
done = cluster.run(rig.program(SOURCE), limit=25)
rig.verdict(done.stdout == "12 2\n", done.stdout + done.stderr)
