// Watches the nodes that a program is waiting for, and says which have stopped.
//
// The program pings at most 32 of them itself. Each of those watches a run of the others, and names
// any that seem late, which the program then pings too. So it believes only its own pings.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "net/failure_detector/pings.hpp"

namespace tarn::failure_detector {

// The reply names those that are late. It comes once there is one, or after half a second.
struct WatchNodes {
  static constexpr net::Method kMethod = 560;
  static constexpr net::Lane kLane = net::Lane::kControl;
  std::vector<NodeId> nodes;
  TARN_FIELDS(nodes)
  using Reply = std::vector<NodeId>;
};

// A node's part. Its pings serve all programs. It lives on the transport's loop.
class Deputy {
 public:
  explicit Deputy(net::Transport& transport);

 private:
  struct Watch {
    std::vector<NodeId> nodes;
    Done<WatchNodes::Reply> done;
    Duration age{};
  };

  void tick();

  Scheduler& loop_;
  Pings pings_;
  std::list<Watch> watches_;
  net::Lifetime lifetime_;
};

// A program's part. It lives on the transport's loop.
class FailureDetector {
 public:
  // Called at each tick for each node that has been silent beyond the limit. It may not call back.
  using Alarm = std::function<void(NodeId, Duration silence)>;

  // Called once when a node has been silent for half the limit, with the farthest that is not late.
  using Doubt = std::function<void(NodeId, NodeId prompt)>;

  FailureDetector(net::Transport& transport, Doubt doubt)
      : transport_(transport), doubt_(std::move(doubt)), pings_(transport) {}

  // `name` is any number that no other watch has. A watch that ends within a tick costs nothing.
  void watch(std::uint64_t name, std::vector<NodeId> nodes, Alarm alarm);
  void end(std::uint64_t name) { watches_.erase(name); }

  // A node that answers, but says that it is of no use, counts as silent.
  void set_useless(NodeId node, bool useless);
  bool is_useless(NodeId node) const { return useless_.contains(node); }
  // A number for the machine of each node, or nothing if there is only one machine.
  void set_machines(std::map<NodeId, std::size_t> machines) { machines_ = std::move(machines); }

  // Until then it looks, and so finds out, several times more slowly. For a program that is held
  // back.
  void relax_until(Time time) { relaxed_until_ = time; }

  Duration limit() const { return pings_.limit(); }

 private:
  struct Watch {
    std::vector<NodeId> nodes;  // In order.
    Alarm alarm;
  };

  void tick();
  // Gives those that the program must ping itself.
  std::vector<NodeId> delegate(std::span<const NodeId> nodes);
  void voice_doubt(NodeId node, std::span<const NodeId> pinged) const;
  void ask(NodeId deputy, std::span<const NodeId> nodes);
  std::vector<NodeId> jury_among(std::vector<NodeId> nodes) const;
  void raise_alarm(NodeId node, Duration silence) const;

  net::Transport& transport_;
  Doubt doubt_;
  Pings pings_;
  std::map<std::uint64_t, Watch> watches_;
  std::set<NodeId> asked_;
  std::set<NodeId> doubted_;
  std::map<NodeId, int> named_;         // For how many more ticks, unless it stays silent.
  std::map<NodeId, Duration> useless_;  // With how long they have been so.
  std::map<NodeId, std::size_t> machines_;
  bool ticking_ = false;
  Time relaxed_until_{};
  net::Lifetime lifetime_;
};

}  // namespace tarn::failure_detector
