// Iterations that leave their worker together, each for the block that it needs first, and what
// comes back from them.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "placement/spread.hpp"
#include "worker/cursor.hpp"

namespace tarn::worker {

class Round {
 public:
  static constexpr std::size_t kBytesPerVisitor = 32;  // At both ends.

  // It has room for `most` iterations, and one piece more.
  Round(Launch& launch, Index most);

  // The iterations that are added next are this piece's. It stays open until the round ends.
  void take(OpenPiece& piece);
  // `stop` numbers the blocks of this round from 0.
  void add(std::uint32_t stop, std::uint64_t place, Index position) {
    gathered_[count_++] = {
        stop, {first_ + static_cast<std::uint32_t>(position), static_cast<std::uint32_t>(place)}};
    ++stops_[stop].count;
  }
  std::uint32_t add_stop(BlockNumber block) {
    stops_.push_back({static_cast<std::uint32_t>(block), 0});
    return stops_.size() - 1;
  }
  const std::vector<RunVisits::Stop>& stops() const { return stops_; }
  bool is_full() const { return count_ >= most_ || sources_.size() == RunVisits::kMostSources; }
  const std::vector<OpenPiece*>& pieces() const { return pieces_; }

  // Sorts the iterations into messages like `form`, by where `shares` says that each block goes.
  std::vector<std::pair<NodeId, RunVisits>> deal(
      RunVisits form, absl::FunctionRef<std::span<const placement::Share>(BlockNumber)> shares);
  // Puts the elements and results of a reply that fits where the iterations would have.
  Status unpack(const RunVisits& sent, const RunVisits::Reply& reply);

 private:
  struct Gathered {
    std::uint32_t stop;
    RunVisits::Visitor visitor;
  };
  // A block of the loop, or an ordered reduction's chunk.
  struct Source {
    std::uint64_t number = 0;
    std::uint32_t begin = 0;  // Of the first piece that was taken.
    std::uint32_t piece_size = 0;
    std::vector<OpenPiece*> pieces;  // By their place after that.
  };

  Status unpack(const RunVisits& sent, const RunVisits::Column& column);

  Launch& launch_;
  const Index most_;
  std::optional<workspace::BlockMemory> memory_;
  Gathered* gathered_;
  Index count_ = 0;
  std::uint32_t first_ = 0;  // The current piece's first iteration, as a visitor.
  bool is_at_home_ = true;
  std::vector<RunVisits::Stop> stops_;
  std::vector<Source> sources_;
  std::vector<OpenPiece*> pieces_;
};

}  // namespace tarn::worker
