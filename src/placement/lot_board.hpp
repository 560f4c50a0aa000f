// Decides which worker tries which lot, and which try counts. It has no thread, clock or socket.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/ids.hpp"

namespace tarn::placement {

struct LotTry {
  std::uint32_t lot = 0;
  std::uint8_t number = 0;  // No two tries of a lot have the same.

  auto operator<=>(const LotTry&) const = default;
};

// What a pass has come to for one lot. It outlives boards, so a later one does only what is left.
struct LotRecord {
  std::uint8_t tries = 0;  // That have been ordered.
  std::optional<std::uint8_t> accepted;
};

// Answers may be lost, late or repeated. No speed is measured: a slow worker's queue stays longer.
class LotBoard {
 public:
  // One is uploaded while the next runs and a third has its blocks read, so no thread waits.
  static constexpr std::size_t kOrdersAtOnce = 3;
  // A lot that has outlived this many workers may be what ends them.
  static constexpr int kMostLosses = 6;

  struct Place {
    NodeId home{};
    absl::InlinedVector<NodeId, 3> replicas;
  };
  struct Order {
    NodeId node{};
    LotTry lot_try;
    bool calls_off = false;  // Its worker still answers the try.
  };
  using Orders = std::vector<Order>;

  // Both are by lot.
  LotBoard(std::vector<Place> places, std::vector<LotRecord>& records);

  // These add the orders to send.
  void join(NodeId node, Orders& orders);
  // Its tries will not count, even if they are answered.
  void lose(NodeId node, Orders& orders);
  // For a try that has been answered. Returns whether it is the one that counts.
  bool finish(NodeId node, LotTry lot_try, bool has_receipt, Orders& orders);

  bool is_done() const { return left_ == 0; }
  // Whether some lot has been tried too often for this board to go on.
  bool is_hopeless() const { return is_hopeless_; }
  bool is_accepted(std::uint32_t lot) const { return records_[lot].accepted.has_value(); }

 private:
  struct Held {
    LotTry lot_try;
    std::uint64_t ordered_at = 0;  // In orders so far.
  };
  struct Worker {
    bool has_joined = false;
    std::deque<std::uint32_t> queue;  // Of the lots that are at home here, and wait.
    std::vector<NodeId> neighbours;   // The homes of lots that it stores.
    std::vector<Held> held;           // Oldest first.
  };
  struct Lot {
    Place place;
    absl::InlinedVector<Order, 2> running;
    int losses = 0;
  };

  void serve(NodeId node, Orders& orders);
  void serve_all(Orders& orders);
  std::optional<std::uint32_t> take_waiting(NodeId node);
  std::optional<std::uint32_t> choose_to_repeat() const;
  void drop(NodeId node, LotTry lot_try);

  std::vector<LotRecord>& records_;
  std::vector<Lot> lots_;
  std::map<NodeId, Worker> workers_;
  std::size_t left_ = 0;
  std::size_t waiting_ = 0;
  std::uint64_t orders_ = 0;
  bool is_hopeless_ = false;
};

}  // namespace tarn::placement
