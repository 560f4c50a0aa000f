// Carries the traffic of a local cluster, and so can cut it, lose it and repeat it.
//
// It understands the framing of src/net, which is not encrypted on loopback. A caller is known by
// its key's generation.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "base/os/file.hpp"
#include "net/frame.hpp"

namespace tarn::faults {

struct Party {
  enum class Kind : std::uint8_t { kNode, kCaller };
  Kind kind = Kind::kNode;
  int number = 0;

  static Party node(int number) { return {Kind::kNode, number}; }
  static Party caller(int number) { return {Kind::kCaller, number}; }
  bool is_node() const { return kind == Kind::kNode; }
  auto operator<=>(const Party&) const = default;
};

// Callers with this number are never trapped.
inline constexpr int kOperator = 0;

class Proxy {
 public:
  // Whether traffic from one party to another is stopped.
  using Cut = std::function<bool(Party from, Party to)>;

  // What is wrong with the ways that `where` picks, which otherwise work.
  struct Flaw {
    Cut where;
    // A frame that fills more than one Ethernet packet is stopped, and so is all behind it.
    bool loses_large_packets = false;
    bool takes_no_new_connections = false;
    std::chrono::milliseconds delay{};  // Each frame takes from this to twice as long.
  };

  // What becomes of a trapped request.
  enum class Fate : std::uint8_t {
    kDeliver,
    kLoseReply,   // It is served, but its connection breaks in place of the reply.
    kRepeat,      // It is delivered twice at once.
    kRepeatLate,  // It is delivered again seconds later.
  };
  // When the trap's owner is told. The connection stands still until that returns.
  enum class Moment : std::uint8_t { kBeforeRequest, kBeforeReply };

  struct Trap {
    std::function<bool(const net::Header&)> matches;
    Fate fate = Fate::kDeliver;
    Moment moment = Moment::kBeforeRequest;
    std::function<void(int caller, int node)> spring = [](int, int) {};
    Party::Kind sender = Party::Kind::kCaller;  // A worker's requests count as its node's.
  };

  Proxy();
  ~Proxy();

  // Nodes are numbered in the order of these calls. Connections that are made to one that is not
  // `carried` go straight to it, and so escape every cut and trap.
  void add_node(bool carried);
  bool carries(int node) const { return front_port(node) != back_port(node); }

  // Where everybody is to look for a node, and where it is really to listen.
  std::uint16_t front_port(int node) const;
  std::uint16_t back_port(int node) const;

  // Replaces the last cut. What is stopped waits, as it would in TCP, and nothing is stopped by
  // null. With `reset`, connections that it stopped are then broken rather than resumed.
  void set_cut(Cut cut, bool reset = false);
  Cut cut();
  // Replaces the last flaw, and leaves the cut as it is.
  void set_flaw(Flaw flaw);
  void break_connections(Party party);
  // Until it is replaced, all frames to and from `party` share one link of this rate. 0 lifts it.
  void set_rate(Party party, double bytes_per_second);

  // Until it is replaced, each request that matches is delivered twice, and only the later reply
  // gets through. That is what both ends see when a route breaks and a call is sent by another.
  void set_echo(std::function<bool(const net::Header&)> matches);

  // Until it is replaced, replies to requests with this method pass through `edit`, unless it is
  // null.
  using Edit = std::function<Buffer(const Buffer&)>;
  void set_edit(net::Method method, Edit edit);

  // Waits for the next request that matches, and runs the trap's `spring` on this thread. Gives
  // whether that happened within `limit`.
  bool trap(const Trap& trap, std::chrono::milliseconds limit);

 private:
  class Connection;
  struct Ports;
  struct Trapped;

  void accept_connections(int node, const Ports& ports);

  std::vector<std::unique_ptr<Ports>> ports_;
  std::mutex mutex_;
  std::condition_variable changed_;
  Cut cut_;
  bool reset_ = false;
  Flaw flaw_;
  Party slow_;
  double slow_bytes_per_second_ = 0;
  std::chrono::steady_clock::time_point slow_link_free_at_;
  std::function<bool(const net::Header&)> echo_;
  net::Method edited_ = 0;
  Edit edit_;
  std::shared_ptr<Trapped> armed_;
  std::list<Connection> connections_;
  std::vector<std::jthread> acceptors_;
};

}  // namespace tarn::faults
