// Where records go: to their block's home, unless a plan has shared the block out.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "worker/exchange/records.hpp"

namespace tarn::exchange {

// It never changes, so any thread may use it.
class Routes {
 public:
  // Who runs those of a block's iterations that no route takes elsewhere.
  struct Taker {
    NodeId node{};
    Access access = Access::kAtHome;
  };

  Routes() = default;
  explicit Routes(std::span<const placement::Transfer> routes,
                  std::span<const placement::Handover> handovers = {});

  bool has_handovers() const { return !handovers_.empty(); }
  Taker runner_of(const placement::BlockGroup& group, std::uint32_t block) const;

  // The workers, other than its home, that are to have a copy of a block.
  std::vector<NodeId> holders_of(const placement::BlockRef& block) const;

  // Makes one batch for each worker. `dither`, in [0, 1), rounds the shares of short runs fairly.
  // All are packed but that for `self`.
  std::vector<std::pair<NodeId, Buffer>> deal(RecordType type, const RecordSorter::Sorted& sorted,
                                              absl::FunctionRef<Taker(std::uint32_t)> runner_for,
                                              double dither, const Packing& packing,
                                              std::optional<NodeId> self = {}) const;

 private:
  using Shares = absl::InlinedVector<placement::Transfer, 1>;
  absl::flat_hash_map<std::tuple<std::uint32_t, std::uint32_t, bool>, Shares> shares_;
  // Each fraction includes those before it.
  absl::flat_hash_map<std::tuple<std::uint32_t, GroupId, NodeId, bool>,
                      std::vector<placement::Handover>>
      handovers_;
};

}  // namespace tarn::exchange
