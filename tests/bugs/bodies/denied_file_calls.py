"""What a body does to its files in $TMPDIR works as in a plain loop, also if a worker may not do it."""

from _serial import holds

holds(
    r"""
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <filesystem>
#include <fstream>

// Gives the result of a call on a file of ten bytes, and a name in another folder.
long result_of(auto call) {
  return tarn::collect(Domain(1), [=](Index) {
    const std::string folder = std::filesystem::temp_directory_path() / "own";
    std::filesystem::create_directories(folder + "/inner");
    std::ofstream(folder + "/file") << "0123456789";
    const long result = call((folder + "/file").c_str(), (folder + "/inner/other").c_str());
    for (const char* name : {"/inner/other", "/inner", "/file", ""}) std::remove((folder + name).c_str());
    return result;
  })[0];
}
using Path = const char*;

void test() {
  compare("truncate", result_of([](Path file, Path) { return truncate(file, 4) + std::filesystem::file_size(file); }), 4);
  compare("creat", result_of([](Path, Path other) { return close(creat(other, 0600)); }), 0);
  compare("a file that is missing", result_of([](Path, Path other) { return truncate(other, 0); }), -1);
  compare("link", result_of([](Path file, Path other) { return link(file, other); }), 0);
  compare("symlink", result_of([](Path file, Path other) { return symlink(file, other); }), 0);
  compare("rename", result_of([](Path file, Path other) { return rename(file, other); }), 0);
  compare("mkfifo", result_of([](Path, Path other) { return mkfifo(other, 0600); }), 0);
  compare("utimensat", result_of([](Path file, Path) { return utimensat(AT_FDCWD, file, nullptr, 0); }), 0);
  compare("futimens", result_of([](Path file, Path) { return futimens(open(file, O_RDWR), nullptr); }), 0);
  fails("in a worker", "a worker may not", [] { tarn::forall(Domain(1), [](Index) { futimens(fileno(std::tmpfile()), nullptr); }); });
}
""",
    may_be_serial=True,
)
