// Which peers a node can't reach directly, and through which third node it can reach them.
//
// It pings only a peer that has been sent something and has gone quiet, so it costs nothing while
// all is well. It has no I/O of its own.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "net/frame.hpp"
#include "net/sockets.hpp"
#include "net/weakly.hpp"

namespace tarn::net {

class Reachability {
 public:
  class Owner {
   public:
    // Calls `to` over the connection to `first`, which may be `to` itself.
    virtual void ping_through(NodeId first, NodeId to, Method method, Duration patience,
                              Done<Buffer> done) = 0;
    // What is waiting on connections to `node` will never be answered.
    virtual void abandon_links(NodeId node) = 0;
    virtual const std::vector<config::Node>& members() const = 0;  // In order of id.
    virtual bool has_several_machines() const = 0;
    virtual bool are_neighbours(NodeId one,
                                NodeId other) const = 0;  // In a small cluster, all are.

   protected:
    ~Owner() = default;
  };

  Reachability(Scheduler& loop, Owner& owner, NodeId self)
      : loop_(loop), owner_(owner), self_(self) {}

  // Something was meant for `node`, or came from it. Only a reply shows that it hears this node.
  // One connection may be stuck while others work, so only the control lane speaks for itself.
  void sent(NodeId node, bool is_call, Lane lane = Lane::kControl);
  void heard(NodeId node, bool is_reply, Lane lane = Lane::kControl);
  // Pings it, unless that has just been done.
  void check(NodeId node);
  void note_silence(NodeId node);
  void note_detour_from(NodeId node, NodeId through);

  // If nothing is known of `node`, it takes the detour of another node of its machine.
  void presume(NodeId node);

  // Asking keeps a silent peer under watch.
  bool is_silent(NodeId node);
  std::optional<NodeId> detour_to(NodeId node) const;
  bool has_detours() const;
  // A few through which `node` might be reached, best first.
  std::vector<NodeId> third_nodes(NodeId node);
  // How long a peer may be silent. It grows when one turns out to have been only busy.
  Duration patience() const { return patience_; }

  std::vector<Unreachable> unreachable() const;
  // Whether it has lost every peer on another machine, and there are several.
  bool is_cut_off() const;

 private:
  // Since when something has been awaited.
  struct Wait {
    Time frame = Time::max();
    Time reply = Time::max();

    Time since() const { return std::min(frame, reply); }
    void end(bool is_reply) { *this = {.reply = is_reply ? Time::max() : reply}; }
  };
  struct Peer {
    Time needed;
    Wait on_control;
    Wait on_any_lane;
    Time pinged;
    Time searched;
    std::optional<Time> silent_since;
    Time heard;
    Time answered;
    bool is_pinged = false;
    std::uint64_t answers = 0;
    std::optional<NodeId> detour;
    std::optional<NodeId> came_through;  // Its own detour, if seen since the last search.
    // Since it last answered or got a detour: the searches for one, and through whom they went.
    int searches = 0;
    absl::flat_hash_map<NodeId, int> tries;
  };

  Peer& need(NodeId node);
  std::vector<NodeId> within_reach();
  bool may_sweep() const;
  bool are_most_silent() const;
  bool may_search(const Peer& peer) const;
  void tick();
  void ping(NodeId node);
  void note_answer(NodeId node);
  void search(NodeId node);
  std::optional<NodeId> take_untried_neighbour(NodeId node);
  std::optional<NodeId> likely_detour(NodeId node);
  void take_detour(NodeId node, NodeId through, std::uint64_t answers);
  void check_detour(NodeId node, NodeId through);
  bool share_machine(NodeId one, NodeId other) const;

  static constexpr Duration kLeastPatience = std::chrono::milliseconds(400);

  Scheduler& loop_;
  Owner& owner_;
  const NodeId self_;
  absl::flat_hash_map<NodeId, Peer> peers_;
  Duration patience_ = kLeastPatience;
  // Counts ticks that ran, so that a pause of this process is nobody's silence.
  Time now_ = Time{} + std::chrono::hours(1);
  Time searched_;  // For any peer.
  bool ticking_ = false;
  bool has_heard_other_machine_ = false;
  bool are_most_silent_ = false;  // At the last tick.
  Lifetime lifetime_;
};

}  // namespace tarn::net
