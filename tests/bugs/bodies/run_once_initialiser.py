"""What a static's initialiser writes to an array is saved with its loop."""

from _serial import check

check(
    r"""
void test() {
  const auto rain = fresh<double>("rain", Domain(60000)), first_bad = fresh<double>("first_bad", Domain(1));
  tarn::forall(rain.domain(), [=](Index k) { rain(k) = k % 1000 == 777 ? -999 : 1; });
  tarn::forall(rain.domain(), [=](Index k) {
    if (rain(k) >= 0) return;
#ifdef CONTROL
    static bool once = false;
    if (!std::exchange(once, true)) first_bad(0) = k;
#else
    [[maybe_unused]] static const bool once = [&] {
      first_bad(0) = k;
      return true;
    }();
#endif
    rain(k) = 0;
  });
  compare("the first bad gauge", first_bad(0), 777);
}
"""
)
