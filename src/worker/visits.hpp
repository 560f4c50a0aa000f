// Sends a thread's iterations to their data, if they are scattered over many blocks.
//
// The thread *scouts*: it runs each iteration only as far as its first read or `on`, notes the
// block, and leaves it. The iteration then *visits* a worker that holds the block, and runs there
// from the start. Its own elements, and its value in a reduction, come back with the reply.
#pragma once

#include <list>
#include <set>

#include "worker/round.hpp"
#include "worker/survey.hpp"

namespace tarn::worker {

class Run;

class Visits {
 public:
  explicit Visits(Run& run) : run_(run), survey_(run) {}

  // From the scheduler.
  void begin();  // Before any other fiber.
  // Between pieces: sends the round if it is full, and returns whether another piece may be opened.
  bool has_room();
  void take(OpenPiece& piece);
  bool send_round();
  // `done` runs on this thread with a reply that fits, unless the launch is given up.
  void send(NodeId node, RunVisits visits, std::function<void(const RunVisits::Reply&)> done);
  // The workers that still have visitors of this thread's, if the policy lets those be moved.
  std::vector<NodeId> helpable() const;

  // Whether the iterations of the cursor's piece, or of a sample, are to be stopped.
  bool is_scouting() const { return state_ != State::kOff && !leaves_piece_; }
  // Under a fixed fraction, that many pieces are scouted, and the calls of the rest fetch.
  bool leaves_piece() const { return leaves_piece_; }
  bool is_sampling() const { return state_ == State::kSampling; }
  // Tables of blocks that have none at hand, so that every read is seen.
  const std::uintptr_t* const* blind_tables() const { return blind_tables_.data(); }

  // From a fiber. The first returns whether the iteration has been noted, and is to be left.
  bool note(Errand errand, BlockNumber block, std::uint64_t place, Index position) {
    if (state_ != State::kScouting || errand != errand_) [[unlikely]]
      return state_ == State::kSampling && survey_.note(errand, block);
    std::uint32_t& stop = stops_[block];
    if (stop == 0) [[unlikely]]
      stop = round_->add_stop(block) + 1;
    round_->add(stop - 1, place, position);
    return true;
  }
  void stop_scouting();
  // A worker that the plan gives a copy of this block, if there is one.
  std::optional<NodeId> holder_of(const workspace::BlockKey& key) const;
  // Another holder to ask for a copy, so that the owner sends each block only once.
  std::optional<NodeId> source_of(const workspace::BlockKey& key) const;

 private:
  enum class State : std::uint8_t { kOff, kSampling, kScouting };
  struct Sent {
    std::unique_ptr<Round> round;
    std::multiset<NodeId> awaited;
    std::vector<double> waits_ns;
  };

  bool is_heavy() const;
  Index round_size() const;
  std::span<const placement::Share> shares_of(BlockNumber block);

  bool is_held_up(const std::vector<double>& waits_ns) const;
  void end(std::list<Sent>::iterator sent);

  Run& run_;
  Survey survey_;
  State state_ = State::kOff;
  bool leaves_piece_ = false;
  double pieces_owed_ = 0;
  Errand errand_;
  placement::Plan plan_;
  placement::Share only_share_;
  workspace::BlockTable<std::uintptr_t> no_blocks_;
  std::vector<const std::uintptr_t*> blind_tables_;
  workspace::BlockTable<std::uint32_t> stops_;  // Each block's number in the round, plus 1.
  std::unique_ptr<Round> round_;
  std::list<Sent> sent_;
  absl::flat_hash_map<NodeId, std::vector<std::uint64_t>> answered_;  // Since its last message.
};

}  // namespace tarn::worker
