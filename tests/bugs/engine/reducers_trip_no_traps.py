"""No reducer's own arithmetic trips the program's traps, whatever values a body returns."""

from _bodies import account, program
from rig import Cluster, verdict

built = program(
    r"""
template <class T>
void reduce_with(auto... reducers) {
  const auto field = fresh<T>("field", Domain{60, 300});
  const auto rows = fresh<T>("rows", Domain{60}), columns = fresh<T>("columns", Domain{300});
  const auto value = [=](Index y, Index x) { return field(y, x); };
  for (const T odd : {T(NAN), T(INFINITY), std::numeric_limits<T>::max()}) {
    tarn::forall(field.domain(), [=](Index y, Index x) { field(y, x) = x % 7 == 0 ? odd : x % 11 == 0 ? -odd : y + x; });
    feenableexcept(FE_INVALID | FE_OVERFLOW | FE_DIVBYZERO);
    (tarn::reduce(field.domain(), reducers, value), ...);
    (tarn::reduce(field.domain(), tarn::along(rows, 1), reducers, value), ...);
    (tarn::reduce(field.domain(), tarn::along(columns, 0), reducers, value), ...);
    fedisableexcept(FE_ALL_EXCEPT);
    std::printf("+\n");
  }
}
void test(const std::string&) {
  reduce_with<float>(tarn::max, tarn::nanmin, tarn::sum, tarn::nanmean);
  reduce_with<double>(tarn::min, tarn::nanmax, tarn::nansum, tarn::mean);
}
"""
)
done = Cluster(3).run(built)
verdict(done.stdout.count("+") == 6 and not done.stderr, f"{account(done)} {done.stderr[:300]}")
