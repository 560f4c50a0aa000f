"""A static constant has its value from the try of its loop that is saved."""

from _serial import check

check(
    r"""
#include <thread>

template <int kCopy>
void anomalies(tarn::Array<double, 1> level, tarn::Array<double, 1> out) {
  tarn::forall(out.domain(), [=](Index k) {
#ifdef CONTROL
    const double datum = level(0);
#else
    static const double datum = level(0);
#endif
    out(k) = level(0) - datum;
  });
  compare("anomalies", out.get(), [](Index) { return 0.0; });
}

void test() {
  const auto level = fresh<double>("level", Domain(200000)), out = fresh<double>("out", Domain(200000));
  const std::jthread gauge([=](std::stop_token stop) {
    while (!stop.stop_requested()) level(0) += 1;
  });
  anomalies<0>(level, out);
  anomalies<1>(level, out);
}
"""
)
