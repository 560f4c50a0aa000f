// Finds the least or greatest of many values, with the widest vectors that the processor has.
#include <algorithm>
#include <limits>

#include "tarn/detail/vectors.hpp"
#include "tarn/reducers.hpp"

namespace tarn::detail {
namespace {

template <class T>
using Key = std::conditional_t<std::is_integral_v<T>, T,
                               std::conditional_t<sizeof(T) == 4, std::int32_t, std::int64_t>>;

template <class T>
struct Search {
  const T* values;
  Index count;
  Key<T> flip;     // All ones for the greatest.
  Key<T> nan_key;  // The least or the greatest key.
  Index position = 0;

  // An integer that orders values so that the one wanted is the least. With a conditional
  // expression in place of the mask, g++ makes a branch and does not vectorise.
  Key<T> key_at(Index k) const {
    if constexpr (std::is_integral_v<T>) {
      return static_cast<T>(values[k] ^ flip);
    } else {
      constexpr Key<T> kMost = std::numeric_limits<Key<T>>::max();
      constexpr auto kInfinity = std::bit_cast<Key<T>>(std::numeric_limits<T>::infinity());
      Key<T> bits = 0;
      std::memcpy(&bits, values + k, sizeof bits);
      const Key<T> ordered = bits ^ (bits < 0 ? kMost : 0) ^ flip;
      const Key<T> is_nan = (kInfinity - (bits & kMost)) >> (8 * sizeof(T) - 1);
      return (ordered & ~is_nan) | (nan_key & is_nan);
    }
  }

  template <int Bytes>
  static void run(Search& shared) {
    // Only the best run is searched again for the position.
    constexpr Index kRun = 128;
    const Search search = shared;
    Key<T> best = search.key_at(0);
    Index best_run = 0;
    for (Index begin = 0; begin < search.count; begin += kRun) {
      Key<T> least = best;
      for (Index k = begin, end = std::min(begin + kRun, search.count); k < end; ++k)
        least = std::min(least, search.key_at(k));
      if (least < best) best_run = begin;
      best = least;
    }
    Index first = search.count;
    for (Index k = best_run, end = std::min(best_run + kRun, search.count); k < end; ++k)
      first = std::min(first, k | (search.key_at(k) == best ? 0 : Index{1} << 62));
    shared.position = first;
  }
};

}  // namespace

Index extreme_position(ElementType type, const void* values, Index count, bool greatest,
                       bool skip_nan) {
  return with_element_type(type, [&]<class T>(T) {
    using Limits = std::numeric_limits<Key<T>>;
    static const auto kRun = Versions<Search<T>, Search<T>&>::kAll[vector_level()];
    Search<T> search{static_cast<const T*>(values), count, static_cast<Key<T>>(greatest ? -1 : 0),
                     skip_nan ? Limits::max() : Limits::min()};
    kRun(search);
    return search.position;
  });
}

}  // namespace tarn::detail
