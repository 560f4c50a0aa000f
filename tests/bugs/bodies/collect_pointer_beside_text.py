"""`collect` does not compile for a struct that has a pointer, even beside an array of char. It does for its sound kin."""

from _serial import build
from rig import undecided, verdict

LOOP = "void test() { tarn::collect(Domain(4), [](Index) { return Item{}; }); }"
TYPES = """
#include <complex>
#include <variant>
struct Place { char name[12]; const double* height; };
struct Label { char text[8]; Label(const char* = "") {} };
struct Empty {};
"""
SOUND = """struct Item : Empty {
  char name[300]; std::optional<double> rain; std::optional<Label> maybe; Label label; std::array<float, 100000> levels;
  std::complex<double> wave; std::variant<int, float> either; union { int whole; float real; }; int bits : 3;
  double grid[3][3];
};"""
UNSOUND = [
    "struct Item { char name[8]; const char* unit; };",
    "struct Item { std::optional<double> rain; char name[300]; std::string_view unit; };",
    "struct Item { int count; Place places[2]; };",
    "struct Item { char name[8]; std::optional<std::array<const int*, 2>> ends; };",
]

built = build("sound", TYPES + SOUND + LOOP, "-fsyntax-only")
if built.returncode:
    undecided(f"the sound struct does not compile: {built.stderr[-900:]}")
missed = [
    text
    for text in UNSOUND
    if "lead into a worker" not in build("item", TYPES + text + LOOP, "-fsyntax-only").stderr
]
verdict(not missed, f"not refused: {missed}")
