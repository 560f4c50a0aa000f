// Calls a group's leader, whichever replica that is. Nodes and store::Client share it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "net/transport.hpp"

namespace tarn::blocks {

// A group's replicas, the one that should lead first. Empty if the group is unknown.
using ReplicasOf = std::function<std::vector<NodeId>(GroupId)>;

// With the router's other timings, this brings a client to a new leader soon after it is elected.
inline constexpr net::CallOptions kRouterCalls{.patience = std::chrono::milliseconds(400)};

// Hears, again and again, what stands in the way of a call that has been repeated for kLongWait.
using OnWait = std::function<void(const Status&)>;
inline constexpr Duration kLongWait = std::chrono::seconds(10);

// Sends a request again after kNotLeader, kNoMajority or kUnreachable, following hints and
// otherwise trying the replicas in turn, so requests must be safe to repeat. Any other fault is the
// caller's to handle. It fails with kNoMajority, naming the silent nodes, once it has spent
// `deadline` without finding a leader; a write may still take effect then. Time spent waiting at a
// leader doesn't count. Destroying the router drops its calls without completing them.
class Router {
 public:
  Router(net::Transport& transport, ReplicasOf replicas_of, Duration deadline, OnWait on_wait = {});

  bool knows(GroupId group) const { return !replicas_of_(group).empty(); }
  // The replica to ask next. The group must be known.
  NodeId leader_of(GroupId group) const;
  // The last that answered as leader. Unlike the one to ask, it stays put while none does.
  NodeId last_leader_of(GroupId group) const;
  // Whether a call has found it silent in the last few seconds.
  bool was_silent_lately(NodeId node) const;

  // For what is learned by calls that don't go through the router.
  void note_leader(GroupId group, NodeId leader) {
    leaders_[group] = last_leaders_[group] = leader;
  }
  void note_silence(NodeId node) { silent_at_[node] = transport_.scheduler().now(); }

  // `request.to` is ignored.
  void call(GroupId group, net::Request request, Done<Buffer> done);
  // The first attempts go through Transport::call_each.
  void call_each(std::vector<std::pair<GroupId, net::Request>> requests,
                 std::function<void(std::size_t, Result<Buffer>)> done);

  template <class Message>
  void call(const Message& message, Done<typename Message::Reply> done) {
    call(message.group, net::request({}, message), [done = std::move(done)](Result<Buffer> bytes) {
      done(net::parse<typename Message::Reply>(std::move(bytes)));
    });
  }

 private:
  struct Call;

  NodeId known_or_first(const std::map<GroupId, NodeId>& known, GroupId group) const;
  void forget_leader_if_gone(GroupId group);
  void aim(Call& call);
  void attempt(const std::shared_ptr<Call>& call);
  void on_reply(const std::shared_ptr<Call>& call, Result<Buffer> reply);
  bool was_silent_within(NodeId node, Duration span) const;
  bool is_shunned(NodeId node) const;
  void choose_next(const Call& call, const Status& failure);

  net::Transport& transport_;
  ReplicasOf replicas_of_;
  Duration deadline_;
  OnWait on_wait_;
  std::map<GroupId, NodeId> leaders_;
  std::map<GroupId, NodeId> mapped_leaders_;  // Those of `leaders_` that a map has named.
  std::map<GroupId, NodeId> last_leaders_;
  std::map<NodeId, Time> silent_at_;
  std::shared_ptr<void> alive_ = std::make_shared<Nothing>();
};

}  // namespace tarn::blocks
