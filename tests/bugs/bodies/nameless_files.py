"""A body may use tmpfile, in parallel. One that copies a file in $TMPDIR runs serially."""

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
  allow_serial("uses a file in $TMPDIR");
  tarn::forall(Domain(1), [](Index) {
    const std::filesystem::path folder = std::filesystem::temp_directory_path();
    std::ofstream(folder / "first") << "text";
    std::error_code ignored;
    std::filesystem::copy_file(folder / "first", folder / "second", ignored);
  });
  compare("the copy", std::filesystem::file_size(std::filesystem::temp_directory_path() / "second"), 4);
}
""",
)
