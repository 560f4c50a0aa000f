"""A body that leaves a global pointing into its argument is refused."""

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
