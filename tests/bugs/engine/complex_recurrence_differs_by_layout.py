"""A loop with complex arithmetic on constants saves the same bits in every layout, and on every run."""

from _bodies import account, program
from rig import Cluster, undecided, verdict

SOURCE = r"""
#include <complex>
std::vector<std::vector<double>> runs(tarn::Distribution layout) {
  auto hourly = fresh<double>("hourly", Domain{6, 40, 128}.distributed(layout));
  auto tide = fresh<double>("tide", Domain{40, 128}.distributed(layout));
  std::vector<double> values(6 * 40 * 128);
  for (std::size_t k = 0; k < values.size(); ++k) values[k] = std::sin(k * 0.7);
  hourly.put(values);
  [[maybe_unused]] double one = hourly.domain().extent(0) / 6;
  std::vector<std::vector<double>> saved;
  for (int run = 0; run < 40; ++run) {
    tarn::forall(tide.domain(), [=](Index y, Index x) {
      const std::complex<double> turn(0.9659258262890683, 0.25881904510252074);
      std::complex<double> w = START, sum = 0;
      for (int hour = 0; hour < 6; ++hour) {
        w *= turn;
        sum += w * +hourly(hour, y, x);
      }
      tide(y, x) = sum.real() + sum.imag();
    });
    saved.push_back(tide.get());
  }
  return saved;
}
int unlike(const std::vector<double>& a, const std::vector<double>& b) {
  int count = 0;
  for (std::size_t k = 0; k < a.size(); ++k) count += a[k] != b[k];
  return count;
}
void test(const std::string&) {
  const auto block = runs(tarn::Distribution::block), cyclic = runs(tarn::Distribution::cyclic);
  std::printf("of 5120 elements, %d differ between layouts, and %d between the first run and the last",
              unlike(block.back(), cyclic.back()), unlike(block.front(), block.back()));
}
"""
SAME = "of 5120 elements, 0 differ between layouts, and 0 between the first run and the last"
cluster = Cluster(3)
control = cluster.run(program(SOURCE, "-DSTART=one"))
if control.stdout != SAME:
    undecided("with a start that the compiler can't know, " + account(control))
done = cluster.run(program(SOURCE, "-DSTART=1"))
verdict(done.stdout == SAME, account(done) if done.returncode else done.stdout)
