"""A tree for --allow-read, and a program that counts how often its bodies can read a file."""

from rig import SCRATCH, program

TREE = SCRATCH / "tree"
TREE.mkdir()
(TREE / "one").write_text("1")

# usage: READER FILE TIMES
READER = program(
    r"""
#include <cstdio>
#include <tarn/tarn.hpp>
int main(int, char** argv) try {
  std::printf("%ld\n", tarn::reduce(tarn::Domain{std::atol(argv[2])}, tarn::sum, [](tarn::Index, const std::string& path) {
    std::FILE* file = std::fopen(path.c_str(), "r");
    if (file == nullptr) return 0L;
    const long has_bytes = std::fgetc(file) != EOF;
    std::fclose(file);
    return has_bytes;
  }, std::string(argv[1])));
} catch (const tarn::Error& error) { std::puts(error.what()); }
"""
)
