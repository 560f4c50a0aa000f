"""A step that must run a loop again fails if a file that the loop read has changed, and is saved if not.

Creating an array later in the step makes its loops run again, as a fault does.
The error is no `Conflict`, which a program would retry for ever, and no `OutcomeUnknown`.
"""

from rig import SCRATCH, Cluster, program, verdict

job = program(
    r"""
#include <tarn/tarn.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>
#include <typeinfo>
using tarn::Domain, tarn::Index;

long first_number(const char* file) {
  long number = -1;
  std::ifstream(file) >> number;
  return number;
}

void attempt(const std::string& name, bool changes, auto change, auto read) {
  const auto a = tarn::create<long>(name, Domain(60).distributed(tarn::Distribution::block, {1}));
  change(1);
  const long expected = read(a, -1);
  try {
    tarn::step([&] {
      tarn::forall(a.domain(), [=](Index k) { a(k) = read(a, k); });
      change(changes ? 2 : 1);
      tarn::create<long>(name + "-other", Domain(1))(0) = 1;
    });
    std::cout << (a.get() == std::vector(60, expected) ? "saved " : "wrong ");
  } catch (const tarn::Error& error) {
    const std::string said = error.what();
    const bool is_named = said.find(FOLDER) != said.npos && said.find("has changed") != said.npos;
    const bool is_plain = typeid(error) == typeid(tarn::Error);
    std::cout << (is_named && is_plain && a.get() == std::vector(60, 0L) ? "refused " : said);
  }
}

int main() {
  const auto write = [](int day) { std::ofstream(FOLDER "/day") << day; };
  const auto add = [](int day) {
    std::filesystem::remove_all(FOLDER "/days");
    std::filesystem::create_directory(FOLDER "/days");
    for (; day > 0; --day) std::ofstream(FOLDER "/days/" + std::to_string(day));
  };
  for (const bool changes : {false, true}) {
    const std::string suffix = std::to_string(changes);
    attempt("plain" + suffix, changes, write, [](auto, Index) { return first_number(FOLDER "/day"); });
    attempt("shipped" + suffix, changes, write, [](auto a, Index k) {
      if (k < 0) return first_number(FOLDER "/day");
      a(k) = 0;
      return tarn::on(a((k + 31) % 60), [] { return first_number(FOLDER "/day"); });
    });
    attempt("thread" + suffix, changes, write, [](auto, Index) {
      long number = 0;
      std::thread([&] { number = first_number(FOLDER "/day"); }).join();
      return number;
    });
    attempt("listing" + suffix, changes, add, [](auto, Index) -> long {
      return std::distance(std::filesystem::directory_iterator(FOLDER "/days"), {});
    });
  }
}
""",
    f'-DFOLDER="{SCRATCH}/input"',
)
(SCRATCH / "input").mkdir()
done = Cluster(3).run(job, env={"TARN_POLICY": "ship"})
verdict(done.stdout == "saved " * 4 + "refused " * 4, done.stdout + done.stderr[-300:])
