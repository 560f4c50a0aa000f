"""A job whose result is removed skips no step on a result of another name, even if some other array of the job's is left."""

from _bodies import program
from rig import Cluster, verdict

built = program(
    r"""
using Array = tarn::Array<long, 1>;
std::string two_days(const std::string& steps, const std::string& result, const Array* log = nullptr) try {
  const Array total = tarn::create<long>(result, Domain{1});
  for (int day = 0; day < 2; ++day)
    tarn::step(tarn::named(steps + std::to_string(day)), [&] {
      total(0) += 1;
      if (log != nullptr) (*log)(0) = day;
    });
  return std::to_string(+total(0));
} catch (const tarn::Error&) { return "refused"; }

void test(const std::string&) {
  two_days("ann/spin-up-", "state");
  two_days("ann/forecast-", "monday");
  tarn::remove("monday");
  std::puts(two_days("ann/forecast-", "tuesday").c_str());

  const Array log = tarn::create<long>("log", Domain{1});
  two_days("run/", "first", &log);
  tarn::remove("first");
  std::puts(two_days("run/", "second", &log).c_str());

  const auto prepare = [&] { tarn::create<long>("scratch", Domain{1})(0) = log(0) = 1; };
  tarn::step(tarn::named("tidy/0"), prepare);
  const bool is_removed = tarn::remove_intermediate("scratch") && !tarn::remove_intermediate("scratch");
  std::puts(is_removed && !tarn::step(tarn::named("tidy/0"), prepare) ? "resumed" : "not");
}
""",
    "-O0",
)
*totals, tidy = Cluster().run(built).stdout.split()
verdict(
    len(totals) == 2 and set(totals) <= {"2", "refused"} and tidy == "resumed",
    f"two days total {totals}, and a job that removed an intermediate has {tidy}",
)
