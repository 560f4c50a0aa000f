// What the scenarios of planned loops share, in steps and outside them.
#pragma once

#include <unistd.h>

#include <functional>
#include <tarn/tarn.hpp>

namespace tarn::scenario {

inline Index global_shift = 1;

inline constexpr Index kRows = 90;
inline constexpr Index kColumns = 130;
inline constexpr int kEnough = 27;  // Launches, for any loop of short iterations to be planned.

inline Domain<2> grid(Index block_rows = 16, Index block_columns = 48) {
  return Domain{kRows, kColumns}.distributed(Distribution::block, {block_rows, block_columns});
}

inline void expect(bool holds, int line = __builtin_LINE()) {
  if (!holds) throw std::logic_error("the check on line " + std::to_string(line) + " failed");
}

inline bool fails_with(const char* index, const char* cause, const std::function<void()>& action) {
  try {
    action();
  } catch (const Error& error) {
    return std::strstr(error.what(), index) != nullptr &&
           std::strstr(error.what(), cause) != nullptr;
  }
  return false;
}

// An array of noise, and a copy of its values.
template <class T, int Rank>
struct Twin {
  Twin(const std::string& name, const Domain<Rank>& domain, std::uint64_t seed = 1) {
    tarn::remove(name);
    array = create<T>(name, domain);
    for (Index k = 0; k < domain.size(); ++k)
      values.push_back(static_cast<T>(1 + (seed + k) * 0x9e3779b97f4a7c15 % 1409));
    array.put(values);
  }
  bool agrees() const { return array.get() == values; }

  Array<T, Rank> array;
  std::vector<T> values;
};
using Words = Twin<std::uint64_t, 2>;

// The index depends on `shift`, and only the value on `salt`.
std::uint64_t stirred(const auto& a, Index rows, Index y, Index x, int shift, int salt) {
  return 3 * a(y, x) +
         (a((y + global_shift) % rows, (x + kColumns - 1) % kColumns) ^
          a(std::max<Index>(y - 1, 0), (x + shift) % kColumns) >> 7) +
         salt;
}

inline void stir(Words& to, const Words& from, int shift, int salt) {
  const Index rows = from.array.domain().extent(0);
  forall(to.array.domain(), [=, a = from.array, b = to.array](Index y, Index x) {
    b(y, x) = stirred(a, rows, y, x, shift, salt);
  });
  const auto old = [values = from.values](Index y, Index x) { return values[y * kColumns + x]; };
  for (Index k = 0; k < std::ssize(to.values); ++k)
    to.values[k] = stirred(old, rows, k / kColumns, k % kColumns, shift, salt);
}

// Repeats an action until the report has shown that word for three loops. When that is due depends
// on processor time, and under a sanitizer it may never be.
inline void until_reported(const char* word, int times_otherwise,
                           const std::function<void(int)>& action, int line) {
  constexpr bool kMustPlan = detail::staged::kHasStages && !RUNTIME_IS_SANITIZED;
  for (int done = 0, left = 3; left > 0 && (kMustPlan || done < times_otherwise); ++done) {
    expect(done < 20 * kEnough, line);
    const off_t before = lseek(STDERR_FILENO, 0, SEEK_CUR);
    action(done);
    std::string said(lseek(STDERR_FILENO, 0, SEEK_CUR) - before, ' ');
    expect(pread(STDERR_FILENO, said.data(), said.size(), before) == std::ssize(said));
    for (auto at = said.find(word); at != std::string::npos; at = said.find(word, at + 1)) --left;
  }
}

void repeat_in_steps();

}  // namespace tarn::scenario
