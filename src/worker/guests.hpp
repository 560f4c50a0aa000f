// The visitors that wait to run on one thread. All that need one block run together, so that it is
// read from the disk, and from memory, once.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "worker/lobby.hpp"

namespace tarn::worker {

class Run;

class Guests {
 public:
  explicit Guests(Run& run) : run_(run) {}

  // From the scheduler.
  void admit(const std::shared_ptr<Party>& party);
  // Asks for a copy of another home's block, which visitors will need.
  void expect(const workspace::BlockKey& key);
  // Makes ready up to `most` visitors of a block that is at hand, if there are any.
  bool begin_turn(Index most);
  // Makes ready the whole of a sample instead, and skips what is left of it.
  void begin_sample(const std::shared_ptr<Party>& sample);
  void end_sample();
  // Gives up a party whose visitors have all ended.
  std::shared_ptr<Party> part_with(const Party& party);
  bool empty() const { return parties_.empty(); }
  Index waiting() const { return lobby_.count(); }
  Lobby& lobby() { return lobby_; }
  Slot slot() const { return slot_; }  // Of the latest party.
  // What a visitor has lately taken by the clock, with all else that the processor had to do.
  double pace_ns() const;
  void note_turn(Index ran, double began_ns);

  // From a fiber.
  bool has_next() { return turn_ > 0 && (current_.next < current_.end || next_segment()); }
  std::pair<Party*, Index> take() {
    --turn_;
    if (current_.next + kAhead < prefetch_end_) prefetch(current_.next + kAhead);
    return {current_.party, current_.next++};
  }
  const workspace::BlockKey& block() const { return block_; }
  Index left_in_turn() const { return turn_; }

 private:
  static constexpr Index kAhead = 12;

  bool is_ready(const workspace::BlockKey& key);
  bool open_next_block();
  bool catch_up(const workspace::BlockKey& key);
  void open(const workspace::BlockKey& key);
  void sort_calls(const workspace::OpenArray& array);
  bool next_segment();
  // NOLINTBEGIN(performance-no-int-to-ptr): the address is only a hint.
  [[gnu::always_inline]] void prefetch(Index position) const {
    const std::uint32_t offset = current_.party->visits().visitor(position).place - shift_;
    __builtin_prefetch(reinterpret_cast<const void*>(contents_ + offset * element_size_));
  }
  // NOLINTEND(performance-no-int-to-ptr)

  Run& run_;
  absl::flat_hash_map<const Party*, std::shared_ptr<Party>> parties_;
  Lobby lobby_;
  Slot slot_ = detail::kNoSlot;
  double recent_ns_ = 0;
  double recent_visitors_ = 0;
  absl::flat_hash_set<workspace::BlockKey> copying_;

  workspace::BlockKey block_;
  std::vector<Segment> segments_;  // Of that block.
  Segment current_;
  Index turn_ = 0;
  Index prefetch_end_ = 0;
  std::uintptr_t contents_ = 0;
  std::uint32_t shift_ = 0;
  std::size_t element_size_ = 0;
};

}  // namespace tarn::worker
