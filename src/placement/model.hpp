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
#include "placement/utilisation.hpp"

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
  Average bytes_per_read{16};
  Average misses{0};
  std::uint64_t runs = 0;  // On this thread.

  void note_fetch(const CallReach& touched, std::uint64_t elements, std::uint64_t bytes,
                  int missed);
};

// What one thread's calls in one loop have made of a block. All zeros at first.
struct BlockUse {
  std::uint32_t calls;
  std::uint16_t holders;  // How many other nodes they may be sent to, which then take a copy.
  bool is_copied;         // A copy is on its way here.
};

struct PricedCall {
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
  // For the report, if shipping and fetching were compared.
  struct Reasons {
    float ship_ns = 0;  // Of processors and links together.
    float fetch_ns = 0;
    bool is_owner_hot = false;
    bool is_link_bound = false;
  } reasons;
};

class Model {
 public:
  struct PricedLoop {
    Policy policy;
    NodeId self{};
    std::span<const NodeId> nodes;  // All that run it. Not empty.
    std::uint32_t threads = 1;      // On each.
  };

  Model(const PricedLoop& loop, Links& links, std::uint64_t seed);

  // What fraction of this node's iterations have started, and the work that waits here.
  void observe(double progress, double backlog_ns);

  Choice choose(Site& site, BlockUse& use, const PricedCall& call);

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
  // Whether so much is unanswered that no more of a site's calls should start.
  bool has_enough_under_way(const Site& site) const;

  struct RoundTrip {
    Links::UnderWay mark;
    double work_ns = 0;     // As assigned.
    std::size_t bytes = 0;  // Expected, both ways.
  };
  struct Answer {
    std::size_t bytes = 0;  // Both ways.
    double waited_ns = 0;   // Not counting the time that the node held the request.
    double backlog_ns = 0;
    std::uint32_t callers = 0;  // How many nodes have shipped calls to it.
  };
  RoundTrip sent(NodeId node, double work_ns, std::size_t bytes);
  void answered(const RoundTrip& exchange, const Answer& answer);

  const Links& links() const { return links_; }

 private:
  struct Peer {
    double demand = 0;  // The work that has named its blocks, wherever it ran,
    double calls = 0;   // and in how many calls.
    double work_ns = 0;
    double bytes = 0;       // Under way.
    double backlog_ns = 0;  // As of its last reply,
    double delay_ns = 0;    // which the network held up this long.
  };
  // What a way to make a call takes here, and at the other node.
  struct Way {
    Resources near;
    Resources far;

    double ns() const { return near.cpu + far.cpu + near.in + near.out; }
    double at(Resources near_prices, Resources far_prices) const {
      return near.at(near_prices) + far.at(far_prices);
    }
  };
  struct Option {
    Choice choice;
    Way way;
  };

  Peer& peer(NodeId node) { return peers_[number(node)]; }
  const Peer& peer(NodeId node) const { return peers_[number(node)]; }
  void note_demand(NodeId owner, double count, double each_ns);
  void review(const PricedCall& call);

  Option by_policy(const Site& site, BlockUse& use, const PricedCall& call);
  Option cheapest(const Site& site, BlockUse& use, const PricedCall& call);
  bool is_at_hand(const BlockUse& use, const PricedCall& call) const;
  Option run_here(const Site& site, const PricedCall& call) const;
  Option ship_to(NodeId node, const Site& site, BlockUse& use, const PricedCall& call) const;
  void charge(const Option& option, const Site& site, const PricedCall& call);

  Way exchanging(double cpu_ns, double sent_bytes, double received_bytes) const;
  Way shipping(const Site& site, const PricedCall& call) const;
  Way fetching(const Site& site) const;
  Way copying(const PricedCall& call) const;

  Resources excess_at(NodeId node) const;
  Resources load_of(NodeId node) const { return utilisation_.load(node) + excess_at(node); }
  Resources with_risk(Resources prices) const {
    return {prices.cpu * risk_, prices.in, prices.out};
  }
  double price_at(const Way& way, Resources load) const;
  double price_at_owner(const Way& way, NodeId owner) const;
  double price_of_copy(const Way& copy, Resources taker, Resources giver) const;
  std::pair<NodeId, double> best_server(const Way& ship, const BlockUse& use,
                                        const PricedCall& call);

  double calls_to_come(const BlockUse& use, const PricedCall& call) const;
  // `best_ns` is the call's price without that.
  bool copy_if_it_pays(const Site& site, BlockUse& use, const PricedCall& call, double best_ns);
  void add_holder_if_it_pays(const Way& ship, BlockUse& use, const PricedCall& call,
                             double best_ns);
  NodeId holder(std::uint64_t block_key, std::uint32_t rank) const {
    return Holding(loop_.nodes, block_key).holder(rank);
  }
  std::uint64_t draw();

  const PricedLoop loop_;
  Links& links_;
  std::uint64_t random_;
  std::vector<Peer> peers_;  // By number.
  Peer all_;                 // Their totals.
  Utilisation utilisation_;
  NodeId busiest_;  // By the work assigned to it.
  double owners_named_ = 0;
  double reuse_ = 1;  // A block's calls to come, for each so far.
  double miss_ns_ = 0;
  double ns_per_byte_ = 0;
  std::uint64_t decisions_ = 0;
  double most_demand_ = 0;  // For a node that is not hot.
  double demand_reviewed_at_ = 0;

  // As of the last review.
  double per_caller_ = 1;
  double risk_ = 1;                // Times the price of another node's processor.
  double longest_backlog_ns_ = 0;  // That are usual.
  double longest_delay_ns_ = 0;
  Resources own_prices_;
  Resources ordinary_prices_;
  bool is_link_bound_ = false;
};

}  // namespace tarn::placement
