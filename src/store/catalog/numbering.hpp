// How the catalog chooses IDs that it has not handed out before, even if it has gone back and
// forgotten some. Each of its leaders starts from a random number, its *salt*.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.hpp"
#include "base/range_set.hpp"

namespace tarn::catalog {

// The top bits of an array's ID, which tell the founding of the cluster. 0 for the stores that were
// made before foundings had identities.
enum class FoundingTag : std::uint16_t {};
inline constexpr std::uint16_t kMostFoundingTags = 0x7fff;
inline constexpr int kTagShift = 48;

constexpr FoundingTag tag_of(ArrayId array) {
  return static_cast<FoundingTag>(number(array) >> kTagShift);
}

// The IDs of arrays come in runs. Below the tag are 24 bits of salt, and 24 that count on.
class ArrayRuns {
 public:
  static constexpr std::uint32_t kSinceFormat = 4;
  static constexpr std::uint64_t kCounted = std::uint64_t{1} << 24;

  // Ends the run at `last`, and gives the number before the first of a new one.
  std::uint64_t begin_run(std::uint64_t last, FoundingTag tag, std::uint64_t salt) {
    if (last > before_run_) earlier_.add(before_run_ + 1, last + 1);
    // The highest are left out, so that no run reaches the tag.
    const std::uint64_t middle = salt % (kCounted - kCounted / 256);
    before_run_ = std::uint64_t{number(tag)} << kTagShift | middle * kCounted | last % kCounted;
    return before_run_;
  }

  std::uint64_t next_after(std::uint64_t last) const {
    while (earlier_.contains(last + 1)) ++last;
    return last + 1;
  }

  bool includes(ArrayId array, std::uint64_t last) const {
    return earlier_.contains(number(array)) ||
           (number(array) > before_run_ && number(array) <= last);
  }

  TARN_FIELDS(earlier_, before_run_)

 private:
  RangeSet earlier_;
  std::uint64_t before_run_ = 0;
};

}  // namespace tarn::catalog
