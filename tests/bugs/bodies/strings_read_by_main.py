"""A body can use a global string or path that the C++ library's own code has filled.

Promise: docs/program/loops.md, globals have the values that `main` gave them.
"""

from _serial import holds

holds(
    r"""
#include <filesystem>
#include <sstream>

constexpr const char* kScheme = "mellor_yamada_janjic";
std::string line, word, printed, from_body;
std::filesystem::path folder, copied, joined;
struct {
  std::string unused;
  std::vector<double> table;
} large;

void everywhere(const char* what, auto body) {
  try {
    compare(what, tarn::reduce(Domain(10), tarn::sum, [=](Index) { return int(body()); }), 10);
  } catch (const tarn::Error& error) {
    std::printf("WRONG %s: %s\n", what, error.what());
  }
}

void test() {
  std::istringstream config("mellor_yamada_janjic\nmellor_yamada_janjic");
  std::getline(config, line);
  config >> word;
  std::ostringstream out;
  out << "mellor_yamada_level_" << 2.5;
  printed = out.str();
  folder = "/data/reanalyses_of_the_air/era5";
  copied = folder;
  joined = (folder / "../merra").lexically_normal();
  everywhere("getline", [] { return line == kScheme; });
  everywhere(">>", [] { return word == kScheme; });
  everywhere("str", [] { return printed == "mellor_yamada_level_2.5"; });
  everywhere("a path", [] { return folder / "t.nc" == "/data/reanalyses_of_the_air/era5/t.nc"; });
  everywhere("a copy", [] { return copied.parent_path().filename() == "reanalyses_of_the_air"; });
  everywhere("a result", [] { return joined == "/data/reanalyses_of_the_air/merra"; });

  tarn::forall(Domain(1), [](Index) {
    std::istringstream text("a line that a body has read\n");
    std::getline(text, from_body);
  });
  compare("a body's getline", from_body == "a line that a body has read", true);

  // Together they pass the room for main's blocks.
  std::istringstream text(std::string(40 << 20, 'x'));
  std::getline(text, large.unused);
  large.table.assign(4 << 20, 2.);
  everywhere("a table beside a long text", [] { return large.table.back() == 2; });
}
""",
    may_be_serial=True,
)
