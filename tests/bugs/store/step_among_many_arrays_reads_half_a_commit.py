"""A step in a program with over 2,048 arrays open reads all of another's commit or none, though its own last commit is resolved late."""

from _lost_resolve import outcome
from rig import verdict

SOURCE = r"""
void write(const Longs& first, const Longs&, long value) {
  tarn::step([&] { for (int k = 0; k < 64; k += 4) first(k) = value; });
}
bool is_torn(const Longs& first, const Longs&) {
  std::vector<long> seen;
  tarn::step([&] { for (int k = 0; k < 64; k += 4) seen.push_back(first(k)); });
  if (std::ranges::count(seen, seen[0]) == 16) return false;
  std::printf("one step read");
  for (const long value : seen) std::printf(" %ld", value);
  return true;
}
"""
saw = outcome(SOURCE, 21, 20)
verdict(saw.startswith("whole"), saw)
