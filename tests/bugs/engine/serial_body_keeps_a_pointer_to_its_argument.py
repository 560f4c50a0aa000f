"""A pointer that a serial body keeps to its argument leads to the caller's own, in every form of loop."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
struct Station { long id; double height; };
using Stations = std::vector<Station>;
const Station* best;
const std::string* region;
void test(const std::string&) {
  const auto a = fresh<long>("a", Domain{100}), sums = fresh<long>("sums", Domain{1});
  static const Stations stations(100);
  const std::string name = "north";
  const auto body = [](Index k, const std::string& where, const Stations& all) {
    if (k == 42) best = &all[k], region = &where;
    return 1L;
  };
  const auto check = [&](auto loop) {
    best = nullptr, region = nullptr;
    loop();
    std::printf("%d", best == &stations[42] && region == &name);
  };
  check([&] { tarn::forall(a.domain(), body, name, stations); });
  check([&] { tarn::reduce(a.domain(), tarn::sum, body, name, stations); });
  check([&] { tarn::reduce_later(a.domain(), tarn::max, body, name, stations).get(); });
  check([&] { tarn::collect(a.domain(), body, name, stations); });
  check([&] { tarn::on(a(0), body, Index{42}, name, stations); });
  check([&] {
    tarn::reduce(Domain{1, 100}, tarn::along(sums, 1), tarn::sum,
                 [=](Index, Index k, const std::string& where, const Stations& all) { return body(k, where, all); }, name, stations);
  });
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout == "111111", account(done))
