"""A body leaves a global pointing at an element of its argument, and main crashes when it follows the pointer.

Promise: docs/internals/globals.md, "Limits": the loop fails if a body "leaves a static pointing at something that only
its worker has"; docs/program/loops.md, `main` "sees the changes if the loop succeeds".
What happens: the body keeps a pointer to the highest station. If that one's address is a multiple of 16 the loop is
refused. For every other station it succeeds, and main gets an address in the worker.
Expected: the error, for every station.
How often: always, for an odd index.
Cause: worker/globals/writes.cpp, points_into_worker, passes over words that are not multiples of alignof(max_align_t).
"""

# Open bug: expected to fail.

from _serial import check

check(
    r"""
struct Station {
  double latitude, longitude, height;
};
const Station* highest = nullptr;
std::vector<Station> stations(100);

void test() {
  stations[41].height = 5000;
  tarn::forall(Domain(100), [](Index k, const std::vector<Station>& given) {
#ifdef CONTROL
    const Station& station = stations[k];
#else
    const Station& station = given[k];
#endif
    if (highest == nullptr || station.height > highest->height) highest = &station;
  }, stations);
  compare("the greatest height", highest->height, 5000);
}
"""
)
