// Brings an ordered reduction's values together, when its iterations have ended all over the
// cluster. Each travels as a record to the home of its *group* of chunks, which folds a chunk once
// all its values have come. A chunk that ran in one piece sends none.
#pragma once

#include <absl/container/node_hash_map.h>

#include <mutex>

#include "worker/exchange/records.hpp"
#include "worker/job.hpp"

namespace tarn::worker {

// Any thread may call it.
class ValueGroups {
 public:
  struct Chunk {
    Index number = 0;
    Index missing = 0;
    std::vector<std::byte> values;
  };

  // Whether records can hold a loop's values, and number its groups.
  static bool can_carry(Index iterations, std::size_t value_size);

  // `runners` are in order.
  ValueGroups(std::vector<NodeId> runners, Index iterations, std::size_t value_size);

  // They are sent for the sake of this array.
  exchange::RecordType record_type(detail::Slot slot) const;
  std::uint32_t count() const;
  std::size_t bytes_per_runner() const { return iterations_ * value_size_ / runners_.size(); }
  const std::vector<NodeId>& runners() const { return runners_; }
  NodeId home_of(std::uint32_t group) const;

  std::uint32_t group_of(Index position) const { return position >> group_bits_; }
  void put(exchange::Word* record, Index position, const std::byte* value) const {
    record[value_words_] = 0;
    record[0] = static_cast<exchange::Word>(position & ((Index{1} << group_bits_) - 1));
    std::memcpy(record + 1, value, value_size_);
  }
  // Gives the chunks that these records have made whole.
  Result<std::vector<Chunk>> add(std::uint32_t group, std::span<const Buffer> runs);

 private:
  struct Stripe {
    std::mutex mutex;
    absl::node_hash_map<Index, Chunk> open;
  };

  Chunk& open(Stripe& stripe, Index number) const;

  const Index iterations_;
  const std::size_t value_size_;
  const std::size_t value_words_;
  const std::vector<NodeId> runners_;
  int group_bits_ = 0;
  std::array<Stripe, 16> stripes_;  // So that threads can fill different groups at once.
};

}  // namespace tarn::worker
