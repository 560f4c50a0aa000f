"""A step ends while another thread keeps calling a small serial loop that needs the program."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
#include <atomic>
#include <cmath>
#include <ctime>
#include <thread>
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{6000}.distributed(tarn::Distribution::block, {500}));
  const auto year = fresh<int>("year", Domain{10});
  const auto date = [=] {
    tarn::forall(year.domain(), [=](Index k) {
      const std::time_t time = k * 40000000;
      year(k) = std::gmtime(&time)->tm_year;
    });
  };
  date();
  std::atomic<bool> is_done = false;
  std::thread other([&] { for (; !is_done; usleep(500'000)) date(); });
  tarn::step([=] {
    for (int hour = 0; hour < 30; ++hour)
      tarn::forall(a.domain(), [=](Index k) {
        double x = k;
        for (int n = 0; n < 1000; ++n) x = std::sin(x) + 1;
        a(k) = a(k) + (x > 0);
      });
  });
  is_done = true;
  other.join();
  std::printf("%ld", +a(0));
}
"""
)
done = Cluster(3).run(built, limit=120)
verdict(done.stdout == "30", account(done))
