// Where records go: to their block's home, unless a plan has shared the block out.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "worker/exchange/batches.hpp"

namespace tarn::exchange {

// It never changes, so any thread may use it.
class Routes {
 public:
  // Who runs those of a block's iterations that no route takes elsewhere.
  struct Taker {
    NodeId node{};
    Access access = Access::kAtHome;

    auto operator<=>(const Taker&) const = default;
  };

  Routes() = default;
  explicit Routes(std::span<const placement::Transfer> routes,
                  std::span<const placement::Handover> handovers = {});

  bool has_handovers() const { return !handovers_.empty(); }
  Taker runner_of(const placement::BlockGroup& group, std::uint32_t block) const;

  // The workers, other than its home, that are to have a copy of a block.
  std::vector<NodeId> holders_of(const placement::BlockRef& block) const;

 private:
  friend class Directory;
  using Shares = absl::InlinedVector<placement::Transfer, 1>;
  absl::flat_hash_map<std::tuple<std::uint32_t, std::uint32_t, bool>, Shares> shares_;
  // Each fraction includes those before it.
  absl::flat_hash_map<std::tuple<std::uint32_t, GroupId, NodeId, bool>,
                      std::vector<placement::Handover>>
      handovers_;
};

// Deals records of one array to their takers. It asks once where each block's go, and then costs
// the same for each record however many workers there are. Any thread may use it.
class Directory {
 public:
  struct Options {
    RecordType type;
    std::uint64_t block_count = 0;
    std::vector<NodeId> nodes;   // All homes are among them.
    double dither = 0;           // In [0, 1). It rounds shares, and should differ between workers.
    std::size_t most_bytes = 0;  // If remembering takes more, it asks for each record.
    std::function<Routes::Taker(std::uint32_t)> runner_for;
  };

  Directory(const Routes& routes, Options options);

  // Makes one batch for each taker that gets any. `turn` should differ between calls.
  std::vector<std::pair<NodeId, Buffer>> deal(const UnpackedRecords& records,
                                              std::uint32_t turn) const;

 private:
  // A block has a *row* of this many takers, which get its records by turns. Most are one taker's.
  static constexpr int kTurnBits = 6;
  using Row = std::array<std::uint16_t, 1 << kTurnBits>;

  std::uint16_t number_of(Routes::Taker taker) const;
  std::uint16_t row_for(std::uint32_t block) const;

  const Options options_;
  std::vector<Routes::Taker> takers_;  // In order.
  std::vector<Row> rows_;              // The first is unused, and then each taker has its own.
  absl::flat_hash_map<std::uint32_t, std::uint16_t> shared_;  // Rows, by block.
  workspace::BlockTable<std::uint16_t> known_;
};

}  // namespace tarn::exchange
