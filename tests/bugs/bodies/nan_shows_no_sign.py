"""A body sees no sign on a NaN that it prints or reads as bits. Other bits stay as they are, and all do in `main`."""

from _serial import holds

holds(
    r"""
#include <sstream>
#include <thread>

int visits;

long signs_in(double x) {
  long word, words[2];
  int half;
  const float narrow = x;
  const double both[] = {x, x};
  memcpy(&word, &x, sizeof x);
  std::memcpy(&half, &narrow, sizeof narrow);
  std::memcpy(words, both, sizeof both);
  return (word < 0) + (half < 0) + (words[1] < 0) + (std::bit_cast<long>(x) < 0) + (std::bit_cast<int>(narrow) < 0);
}

long printed_signs_of(double x) {
  char text[40];
  std::snprintf(text, sizeof text, "%g %*.2E %Lf %d", x, 6, x, static_cast<long double>(x), 1);
  return std::ranges::count(text + std::to_string(x) + (std::ostringstream() << x).str(), '-');
}

void test() {
  for (const Index block : {5000, 1001}) {
    const auto cells = Domain(5000).distributed(tarn::Distribution::block, {block});
    const auto a = fresh<double>("a", cells), b = fresh<double>("b", cells);
    a.put(std::vector<double>(5000, NAN));
    b.put(std::vector<double>(5000, -NAN));
    const auto count = [&](const char* what, auto signs) {
      compare(what, tarn::reduce(cells, tarn::sum, [=](Index k) { return signs(0.3 * a(k) + 0.7 * b(k)) + signs(b(k)); }), 0);
    };
    count("bits", [](double x) { return signs_in(x); });
    count("text", [](double x) { return printed_signs_of(x); });
    count("a serial loop", [](double x) { return ++visits, signs_in(x) + printed_signs_of(x); });
    compare("a body's thread", tarn::on(b(0), [=] {
      long signs = 0;
      std::thread([&, x = +b(0)] { signs = signs_in(x) + printed_signs_of(x); }).join();
      return signs;
    }), 0);
    compare("main", signs_in(b(0)) + printed_signs_of(b(0)), 10);
  }
  compare("numbers", tarn::collect(Domain(9), [](Index k) { return signs_in(-1.0 - k) + printed_signs_of(-1.0 - k); }),
          [](Index) { return 10; });
  compare("integers in doubles", tarn::collect(Domain(9), [](Index k) { return std::bit_cast<long>(std::bit_cast<double>(-k)); }),
          [](Index k) { return -k; });
}
""",
    may_be_serial=True,
)
