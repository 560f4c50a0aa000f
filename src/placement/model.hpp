// Picks a place for each call from what has been measured. It can change nothing but time.
//
// A model serves one thread's part of one loop. It touches no clock or socket: measurements arrive
// as arguments. docs/cost-model.md gives the reasoning.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "placement/average.hpp"
#include "placement/holding.hpp"
#include "placement/links.hpp"
#include "placement/policy.hpp"
#include "placement/reach.hpp"

namespace tarn::placement {

// Calls of one `on` whose arguments differ much in size probably differ in other ways too, so they
// are measured apart. A class spans a factor of four.
inline constexpr int kSizeClasses = 8;
inline int size_class(std::size_t bytes) {
  return std::min((static_cast<int>(std::bit_width(bytes >> 9)) + 1) / 2, kSizeClasses - 1);
}
inline std::size_t least_size(int size_class) {
  return size_class == 0 ? 0 : std::size_t{128} << (2 * size_class);
}

// What is known about one size class of one `on` in the program's source.
struct Site {
  Average body_ns{2000};
  Average reads{256};  // The elements that a call reads.
  Average result_bytes{8};
  // Of calls that fetch: the box that they read, the bytes fetched for each read, and the reads
  // that took a round trip of their own.
  RecentReach reach;
  Average bytes_per_read{8};
  Average misses{0};
  std::uint64_t runs = 0;  // On this thread.

  void note_fetch(const Reach& touched, std::uint64_t elements, std::uint64_t bytes, int missed);
};

// What one thread's calls in one loop have made of a block. All zeros at first.
struct BlockUse {
  std::uint32_t calls;
  std::uint32_t holders;  // How many other nodes they may be sent to, which then take a copy.
};

struct Call {
  NodeId owner{};
  std::uint64_t block_key = 0;  // Any number that every caller gives for this block.
  std::size_t block_bytes = 0;
  std::size_t bytes = 0;  // Of the body and its arguments.
  bool block_is_here = false;
  std::uint64_t blocks = 0;   // In the array, if known.
  bool is_left_over = false;  // A fixed fraction of the calls has been shipped in some other way.
};

struct Choice {
  enum class Kind : std::uint8_t {
    kHere,        // The data is here.
    kFetch,       // Run here, and fetch the part of the block that the body reads.
    kCopy,        // Run here, on a copy of the block.
    kShip,        // To the owner.
    kShipToCopy,  // To another node, which takes a copy of the block.
  };
  Kind kind = Kind::kHere;
  NodeId node{};
  float ship_ns = 0;  // The prices that were compared, if any were.
  float fetch_ns = 0;
};

class Model {
 public:
  struct Loop {
    Policy policy;
    NodeId self{};
    std::span<const NodeId> nodes;  // All that run it. Not empty.
    std::uint32_t threads = 1;      // On each.
  };

  Model(const Loop& loop, Links& links, std::uint64_t seed);

  // What fraction of this node's iterations have started, and the work that waits here.
  void observe(double progress, double backlog_ns);

  Choice choose(Site& site, BlockUse& use, const Call& call);

  // The cost of one remote read, among `waiting` suspended iterations, and of copying a block
  // instead.
  double miss_ns(std::size_t waiting) const;
  double copy_ns(std::size_t block_bytes) const;
  // Where to ask for a copy: the owner or, if that is in far more demand than others, a holder that
  // passes copies on. Such requests never form a cycle.
  NodeId copy_source(NodeId owner, std::uint64_t block_key) const;

  // Work is set aside for a node, as a call joins a batch.
  void assign(NodeId node, double work_ns);
  // Likewise for reads of a node's elements. Returns the work.
  double assign_reads(NodeId owner, std::size_t count);
  double assign_parts(NodeId owner, std::size_t count, std::size_t bytes);
  // All that has been assigned, and not yet answered.
  double work_awaited_ns() const { return all_.work_ns; }

  struct Exchange {
    Links::Mark mark;
    double work_ns = 0;     // As assigned.
    std::size_t bytes = 0;  // Expected, both ways.
  };
  struct Answer {
    std::size_t bytes = 0;  // Both ways.
    double waited_ns = 0;   // Not counting the time that the node held the request.
    double backlog_ns = 0;
    std::uint32_t callers = 0;  // How many nodes have shipped calls to it.
  };
  Exchange sent(NodeId node, double work_ns, std::size_t bytes);
  void answered(const Exchange& exchange, const Answer& answer);

  const Links& links() const { return links_; }

 private:
  struct Peer {
    double demand = 0;  // The work that has named its blocks, wherever it ran,
    double calls = 0;   // and in how many calls.
    double work_ns = 0;
    double bytes = 0;  // Under way.
    double backlog_ns = 0;
    double ns_per_byte = kCpuNsPerByte;
  };
  struct Priced {
    Choice::Kind kind = Choice::Kind::kShip;
    NodeId node{};
    double ns = 0;
  };

  Peer& peer(NodeId node) { return peers_[number(node)]; }
  const Peer& peer(NodeId node) const { return peers_[number(node)]; }
  void note_demand(NodeId owner, double count, double each_ns);
  bool is_in_demand(NodeId node) const;
  double queue_ns(NodeId node) const;
  void review_queues(double body_ns);
  void price_link(NodeId node);

  Choice choose_adaptively(const Site& site, BlockUse& use, const Call& call);
  std::pair<NodeId, double> least_busy_server(const BlockUse& use, const Call& call);
  void add_holder_if_it_pays(BlockUse& use, const Call& call, double saving_ns, double price);
  Priced best_fetch(const Site& site, const BlockUse& use, const Call& call, double own_price,
                    double owner_price) const;
  Choice settled(Priced priced, const Call& call) const;
  NodeId holder(std::uint64_t block_key, std::uint32_t rank) const {
    return Holding(loop_.nodes, block_key).holder(rank);
  }
  std::uint64_t draw();

  const Loop loop_;
  Links& links_;
  std::uint64_t random_;
  std::vector<Peer> peers_;  // By number.
  Peer all_;                 // Their totals.
  double owners_named_ = 0;
  double sharers_ = 1;  // How many nodes probably send a node what this one does.
  double reuse_ = 1;    // A block's calls to come, for each so far.
  double backlog_ns_ = 0;
  double miss_ns_ = 0;
  std::uint64_t decisions_ = 0;
  double per_usual_ns_ = 0;  // One over the longest queue that is not crowded.
  double own_price_ = 1;
  double most_demand_ = 0;  // For a node that is not in demand.
  double demand_reviewed_at_ = 0;
};

}  // namespace tarn::placement
