"""A file in $TMPDIR lasts if a body's thread made it, or mkstemp."""

from _serial import check

check(
    r"""
#include <fstream>
#include <future>
#include <unistd.h>
std::string path(const char* name) { return std::string(std::getenv("TMPDIR")) + "/" + name; }
long count() {
  long total = 0;
  std::ifstream(path("total of a body")) >> total;
  std::ofstream(path("total of a body")) << total + 1;
  return total + 1;
}
#ifdef CONTROL
constexpr auto kHow = std::launch::deferred;
#else
constexpr auto kHow = std::launch::async;
#endif
struct Name { char text[16]; };
void test() {
  const auto line = Domain(30).distributed(tarn::Distribution::block, {10});
  compare("counts on a body's thread", tarn::collect(line, [](Index) { return std::async(kHow, count).get(); }), [](Index k) { return k + 1; });
  const Name name = tarn::collect(Domain(1), [](Index) {
#ifdef CONTROL
    count();
#endif
    std::string made = path("madeXXXXXX");
    const int file = mkstemp(made.data());
    if (write(file, "7\n", 2) != 2) std::abort();
    close(file);
    Name name{};
    made.copy(name.text, 10, made.size() - 10);
    return name;
  })[0];
  compare("a file from mkstemp", tarn::reduce(Domain(1), tarn::sum, [=](Index) { long v = 0; std::ifstream(path(name.text)) >> v; return v; }), 7);
}
"""
)
