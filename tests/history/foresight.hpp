// Sees that a partial order is doomed, long before the search would, by guessing that a cell never
// comes back to a value unless several operations assign it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <set>
#include <span>
#include <utility>
#include <vector>

#include "history/order_search.hpp"

namespace tarn::history {

// Operations are named by their positions in the windows, and start unplaced.
class Foresight {
 public:
  explicit Foresight(std::span<const Window> windows);

  void set_placed(std::size_t position, bool placed);

  // Whether, by that guess, some unplaced operation can't get what it read now that this one has
  // changed `cell` so: it read the old value, or begins after the new one must have been replaced.
  bool dooms(std::size_t position, Cell cell, Value before, Value after) const;

  // Whether no other unplaced operation can be the next to change any cell that this one changes,
  // given that its reads are right now.
  bool is_unrivalled(std::size_t position) const;

 private:
  struct Changes {  // The windows of the unplaced operations that may change a cell.
    std::set<std::pair<Instant, std::size_t>> opening;
    std::set<std::pair<Instant, std::size_t>> closing;
  };
  using Holding = std::pair<Cell, Value>;

  // When the last unplaced operation that must find this begins, of those that do by `limit`.
  std::optional<Instant> last_reader(Holding holding, Instant limit) const;

  std::span<const Window> windows_;
  std::vector<bool> placed_;
  absl::flat_hash_map<Holding, std::vector<std::size_t>> readers_;
  absl::flat_hash_map<Cell, Changes> changes_;
  absl::flat_hash_set<Cell> recurring_;  // Those that are assigned some value twice.
};

}  // namespace tarn::history
