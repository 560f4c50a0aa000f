"""A file that a shipped call leaves in $TMPDIR is there for later loops, as it is if the call is not shipped."""

from _serial import check

check(
    r"""
#include <unistd.h>
#include <filesystem>
std::string folder() { return std::getenv("TMPDIR"); }
void test() {
#ifdef CONTROL
  constexpr Index kLeaver = 10;  // Its call is local.
#else
  constexpr Index kLeaver = 20;
#endif
  const auto line = Domain(30).distributed(tarn::Distribution::block, {10});
  const auto a = fresh<double>("a", line);
  a.put(std::vector<double>(30, 1));
  tarn::collect(line, [=](Index k) {
    if (k % 10 != 0) return 0.0;
    if (k == kLeaver) usleep(300000);  // The owner's own iterations end meanwhile.
    const std::vector<double> kept(100, getpid());
    asm volatile("" : : "r"(kept.data()) : "memory");
    return kept[0] + tarn::on(a(10), [=] {
      if (k == kLeaver) {
        std::string made = folder() + "/madeXXXXXX";
        close(mkstemp(made.data()));
      }
      return +a(10);
    });
  });
  compare("the files", tarn::reduce(Domain(1), tarn::sum, [](Index) {
    int count = 0;
    for (const auto& entry : std::filesystem::directory_iterator(folder()))
      count += entry.path().filename().string().starts_with("made");
    return count;
  }), 1);
}
""",
    threads=2,
    env={"TARN_POLICY": "ship"},
)
