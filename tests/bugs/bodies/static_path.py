"""A body may have a `static const std::filesystem::path`, which main then has too."""

from _serial import holds

holds(
    r"""
#include <filesystem>

const std::filesystem::path& tables() {
  static const std::filesystem::path kTables = std::filesystem::path("/usr/share/a-rather-long-folder-name") / "tables/co2.txt";
  return kTables;
}
Index parts() {
  Index letters = 0;
  for (const auto& part : tables()) letters += part.native().size();
  return letters + tables().parent_path().native().size();
}

void test() {
  for (int loop = 0; loop < 2; ++loop)
    compare("in bodies", tarn::reduce(Domain(100), tarn::sum, [](Index) { return parts(); }), 9000);
  compare("in main", parts(), 90);
}
"""
)
