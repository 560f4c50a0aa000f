"""A body has its own thread's locale, while another thread of the program runs loops under another."""

from _serial import holds

holds(
    r"""
#include <clocale>
#include <cwctype>
#include <thread>

void test() {
  const auto line = Domain(60000).distributed(tarn::Distribution::block, {1000});
  const auto a = fresh<long>("a", line), b = fresh<long>("b", line);
  const std::jthread other([=](std::stop_token stop) {
    while (!stop.stop_requested()) tarn::forall(line, [=](Index i) { b(i) += 1; });
  });
  uselocale(newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr));
  for (int round = 0; round < 40; ++round) {
    tarn::forall(line, [=](Index i) { a(i) = std::towupper(0xe4) + a((i * 7919 + 1) % 60000) / 1000; });
    compare("capitals", a.get(), [](Index) { return 0xc4; });
  }
}
"""
)
