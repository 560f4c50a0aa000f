// Picks a place for each call from what has been measured. It can change nothing but time.
//
// A model belongs to one thread, and touches no clock or socket: measurements arrive as arguments.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "cost/policy.hpp"

namespace tarn::cost {

// A mean in which old samples fade. The first sample replaces the prior.
class Average {
 public:
  explicit Average(double prior) : value_(prior) {}

  void add(double sample) {
    samples_ = samples_ < kMemory ? samples_ + 1 : kMemory;
    value_ += (sample - value_) / samples_;
  }
  double value() const { return value_; }
  bool measured() const { return samples_ > 0; }

 private:
  static constexpr int kMemory = 8;
  double value_;
  int samples_ = 0;
};

// What is known about one `on` in the program's source.
struct Site {
  Average body_ns{2000};
  Average misses{1e9};  // The remote reads of a call that fetches.
  Average result_bytes{8};
  std::uint64_t decisions = 0;
};

struct Call {
  NodeId owner{};
  std::uint64_t block_key = 0;  // Any number that every caller gives for this block.
  std::size_t block_bytes = 0;
  std::uint32_t block_calls =
      0;                  // How many of this thread's calls in this loop have named the block.
  std::size_t bytes = 0;  // Of the body and its arguments.
  bool block_is_here = false;
};

struct Choice {
  enum class Kind : std::uint8_t {
    kHere,        // The data is here.
    kFetch,       // Run here, and fetch what the body reads.
    kShip,        // To the owner.
    kShipToCopy,  // To another node, which takes a copy of the block.
  };
  Kind kind = Kind::kHere;
  NodeId node{};
};

class Model {
 public:
  Model(NodeId self, std::uint64_t seed) : self_(self), random_(seed) {}

  // `nodes` run the loop, with `callers` threads in all.
  struct Loop {
    Policy policy;
    std::span<const NodeId> nodes;
    std::uint32_t callers = 1;
  };

  Choice choose(const Loop& loop, Site& site, const Call& call);

  // The cost of one remote read, among `waiting` suspended iterations, and of copying a block
  // instead.
  double miss_ns(std::size_t waiting) const;
  double copy_ns(std::size_t block_bytes) const;
  // Where to ask for a copy: the owner or, if that is in far more demand than others, a node that
  // passes copies on.
  NodeId copy_source(const Loop& loop, NodeId owner, std::uint64_t block_key) const;

  // Work has been given to a node, or has come back from it.
  void add_load(NodeId node, double ns);
  // A node answered a request after `waited_ns`, not counting its time in the node's hands.
  void measured_exchange(NodeId node, std::size_t bytes, double waited_ns);
  // A node reported this much work waiting in its queue.
  void reported_backlog(NodeId node, double ns) { peer(node).backlog_ns = ns; }

 private:
  struct Peer {
    Average round_trip_ns{100'000};
    Average ns_per_byte{0.7};
    double load_ns = 0;
    double backlog_ns = 0;
  };

  Peer& peer(NodeId node);
  double queue_ns(const Loop& loop, NodeId node);
  Choice best_shipment(const Loop& loop, const Site& site, const Call& call);
  Choice choose_adaptively(const Loop& loop, const Site& site, const Call& call);
  double random_fraction();

  NodeId self_;
  std::uint64_t random_;
  std::vector<Peer> peers_;
  Peer typical_;  // Means over all peers; its load is their total.
};

}  // namespace tarn::cost
