// A resident loop's writes of other elements than its iterations' own.
#pragma once

#include "caller/resident/copy.hpp"
#include "caller/resident/hands.hpp"

namespace tarn::resident {

// Those of some consecutive iterations, in their order, sorted into parts by their blocks.
class alignas(128) LoggedWrites {
 public:
  // It keeps a little of its memory.
  void reset(std::size_t parts);
  void add(const Copies& copies, std::span<const flat::Entry> entries);
  // Once all iterations have ended: whether each increment's element may be added to.
  bool may_apply(const Copies& copies) const;

  // They are in the iterations' order, and write each array in one way. Its draft is spoilt.
  static void apply(const Copies& copies, std::span<const LoggedWrites> all, Hands& hands);

  std::uint64_t assigned = 0, added = 0;  // A bit for each window.
  std::size_t count = 0;

 private:
  std::vector<std::vector<flat::Entry>> parts_;
  bool has_doubt_ = false;
};

}  // namespace tarn::resident
