"""A body may use tmpfile, in parallel. A copy that would set permissions is refused by name."""

from _serial import holds

holds(
    r"""
#include <filesystem>
#include <fstream>

void test() {
  const std::vector<Index> got = tarn::collect(Domain(200), [](Index k) {
    std::FILE* file = std::tmpfile();
    std::fwrite(&k, sizeof k, 1, file);
    std::rewind(file);
    Index back = -1;
    if (std::fread(&back, sizeof back, 1, file) != 1) back = -2;
    std::fclose(file);
    return back;
  });
  compare("read back", got, [](Index k) { return k; });
  fails("copy_file", "through streams", [] {
    tarn::forall(Domain(1), [](Index) {
      const std::filesystem::path folder = std::filesystem::temp_directory_path();
      std::ofstream(folder / "first of a body") << "text";
      std::error_code ignored;
      std::filesystem::copy_file(folder / "first of a body", folder / "second of a body", ignored);
    });
  }, "uses a file in $TMPDIR");
}
""",
)
