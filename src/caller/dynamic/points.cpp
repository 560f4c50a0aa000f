#include <cstring>

#include "caller/dynamic/loops.hpp"
#include "tarn/collect.hpp"
#include "tarn/loops.hpp"
#include "tarn/step.hpp"

namespace tarn::dynamic {
namespace {

// Up to here, one call is quicker than a loop.
constexpr std::size_t kMostPlacesInCall = 256;
// Every worker of a loop is sent all of its arguments.
constexpr std::size_t kMostPlacesInLoop = std::size_t{1} << 20;

template <class T>
Element<T, kMaxRank> at(const tarn::Array<T, kMaxRank>& array, Index place) {
  return array[detail::Lattice{.count = array.domain().extents()}.at(place)];
}

void check(const Array& array, const std::vector<Index>& places, std::size_t bytes) {
  const Index size = count_of(array.extents());
  if (bytes != places.size() * size_of(array.type()) ||
      std::ranges::any_of(places, [&](Index place) { return place < 0 || place >= size; }))
    throw Error("each place must be inside the array, and have one value");
}

// Calls `loop(first, some_places)` for them all, within `as_one` if it takes several calls.
template <class Loop>
void in_batches(const std::vector<Index>& places, void (*as_one)(const std::function<void()>&),
                const Loop& loop) {
  if (places.size() <= kMostPlacesInLoop) return loop(0, places);
  as_one([&] {
    for (std::size_t first = 0; first < places.size(); first += kMostPlacesInLoop) {
      const auto some =
          std::span(places).subspan(first, std::min(kMostPlacesInLoop, places.size() - first));
      loop(first, std::vector(some.begin(), some.end()));
    }
  });
}

}  // namespace

void gather(const Array& array, const std::vector<Index>& places, std::span<std::byte> values) {
  check(array, places, values.size());
  if (places.empty()) return;
  array.visit([&]<class T>(const tarn::Array<T, kMaxRank>& source) {
    if (places.size() <= kMostPlacesInCall) {
      const auto read_all = [=](const std::vector<Index>& wanted) {
        std::vector<T> found(wanted.size());
        for (std::size_t k = 0; k < wanted.size(); ++k) found[k] = at(source, wanted[k]);
        return found;
      };
      std::memcpy(values.data(), on(at(source, places[0]), read_all, places).data(), values.size());
      return;
    }
    in_batches(places, in_one_snapshot, [&](Index first, const std::vector<Index>& some) {
      const auto read = [=](Index k, const std::vector<Index>& wanted) -> T {
        return at(source, wanted[k]);
      };
      const std::vector<T> found = collect(Domain(some.size()), read, some);
      std::memcpy(&values[first * sizeof(T)], found.data(), found.size() * sizeof(T));
    });
  });
}

void scatter(const Array& array, const std::vector<Index>& places,
             std::span<const std::byte> values) {
  check(array, places, values.size());
  if (places.empty()) return;
  array.visit([&]<class T>(const tarn::Array<T, kMaxRank>& target) {
    in_batches(places, step, [&](Index first, const std::vector<Index>& some) {
      std::vector<T> typed(some.size());
      std::memcpy(typed.data(), &values[first * sizeof(T)], some.size() * sizeof(T));
      const auto write = [=](Index k, const std::vector<Index>& wanted,
                             const std::vector<T>& given) { at(target, wanted[k]) = given[k]; };
      forall(Domain(some.size()), write, some, typed);
    });
  });
}

void fill(const Array& array, const Region& region, std::span<const std::byte> value) {
  check(array, {0}, value.size());
  array.visit([&]<class T>(const tarn::Array<T, kMaxRank>& target) {
    T typed{};
    std::memcpy(&typed, value.data(), sizeof typed);
    const Point<kMaxRank> first = widened(region.first, 0);
    const bool is_whole = region.extents == array.extents();
    forall(is_whole ? target.domain() : Domain<kMaxRank>(widened(region.extents, 1)),
           [=](Index i, Index j, Index k, Index l) {
             target(first[0] + i, first[1] + j, first[2] + k, first[3] + l) = typed;
           });
  });
}

}  // namespace tarn::dynamic
