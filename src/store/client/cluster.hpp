// The way to a cluster: its map, and calls to its groups' leaders.
#pragma once

#include <vector>

#include "store/blocks/router.hpp"
#include "store/catalog/map_cache.hpp"
#include "store/catalog/protocol.hpp"
#include "store/client/client.hpp"
#include "store/client/link.hpp"

namespace tarn::store {

// Calls are retried as blocks::Router does, and also after kBusy until `busy_for` has passed.
// By the time that one gives kSplit, the map shows that split.
class Cluster {
 public:
  Cluster(net::Transport& transport, std::vector<NodeId> seeds, ClientOptions options);

  // Their callbacks never run after the cluster is destroyed.
  net::Transport& transport() { return link_; }
  Scheduler& scheduler() { return link_; }

  const ClientOptions& options() const { return options_; }
  const catalog::ClusterMap& map() const { return cache_.map(); }
  blocks::Router& router() { return router_; }
  NodeId leader_of(GroupId group) const { return router_.leader_of(group); }

  // The later of this machine's time and a node's. Groups refuse a session that seems to have been
  // born when expired ones were, as it would by a clock that is a day slow.
  std::uint32_t unix_seconds();
  // The latest of those under which this client has made calls.
  std::vector<std::uint64_t>& own_sessions() { return own_sessions_; }

  void connect(Done<> done) { ask_seeds(0, {}, std::move(done)); }
  void refresh_map(Done<> done);
  // Asks one node for a newer map, in the background, unless that has just been done.
  void suspect_map();
  // Calls `then` once the map passes the test, which a newer one is known to, or with kNoMajority.
  void await_map(std::function<bool(const catalog::ClusterMap&)> is_new_enough, Done<> then);

  // See Client::make_room. Those who ask at the same time share one message.
  void make_room(catalog::RoomFor need, std::function<void(bool)> then);
  void set_class(ProgramClass program_class) { class_ = program_class; }
  // For a write that has been refused since then. Gives whether to try it again.
  void await_room(Time since, const Status& refusal, std::function<void(bool)> then);

  template <class Message>
  void call(const Message& message, Duration busy_for, Done<typename Message::Reply> done) {
    attempt({message.group, net::request({}, message), scheduler().now() + busy_for},
            [done = std::move(done)](Result<Buffer> reply) {
              done(net::parse<typename Message::Reply>(std::move(reply)));
            });
  }
  template <class Message>
  void call(const Message& message, Done<typename Message::Reply> done) {
    call(message, options_.deadline, std::move(done));
  }

  // Gives all the replies, in order, or else the first fault as soon as it comes.
  template <class Message>
  void call_all(const std::vector<Message>& messages, Duration busy_for,
                Done<std::vector<typename Message::Reply>> done) {
    std::vector<Call> calls;
    calls.reserve(messages.size());
    for (const Message& message : messages) {
      calls.push_back({message.group, net::request({}, message), scheduler().now() + busy_for});
    }
    attempt_all(std::move(calls), [done = std::move(done)](Result<std::vector<Buffer>> bytes) {
      if (!bytes.ok()) return done(bytes.status());
      std::vector<typename Message::Reply> replies;
      for (Buffer& one : *bytes) {
        auto reply = net::parse<typename Message::Reply>(std::move(one));
        if (!reply.ok()) return done(reply.status());
        replies.push_back(std::move(*reply));
      }
      done(std::move(replies));
    });
  }
  template <class Message>
  void call_all(const std::vector<Message>& messages,
                Done<std::vector<typename Message::Reply>> done) {
    call_all(messages, options_.deadline, std::move(done));
  }

  // Gives `result` later, as an operation must that ends before it has sent anything.
  template <class T>
  void give(Done<T> done, std::type_identity_t<Result<T>> result) {
    scheduler().post([done = std::move(done), result = std::move(result)] { done(result); });
  }

 private:
  struct Call {
    GroupId group{};
    net::Request request;
    Time busy_until{};
    int refusals = 0;
    int pauses_for_space = 0;
    std::optional<Time> without_room_since{};
  };

  void attempt(const Call& call, Done<Buffer> done);
  void attempt_all(std::vector<Call> calls, Done<std::vector<Buffer>> done);
  void on_reply(Call call, Result<Buffer> reply, const Done<Buffer>& done);

  void learn(const catalog::GetMap::Reply& reply);
  void ask_seeds(std::size_t wave, const Status& failure, Done<> done);
  void find_seeds();
  void fetch_map();

  ClientOptions options_;
  std::vector<NodeId> seeds_;
  Link link_;
  catalog::MapCache cache_;
  blocks::Router router_;
  std::vector<std::uint64_t> own_sessions_;
  Time next_map_check_{};
  std::pair<std::uint32_t, Time> node_time_;  // A node's wall clock, and when it was heard.
  std::map<catalog::RoomFor, std::vector<std::function<void(bool)>>> awaiting_room_;
  ProgramClass class_ = ProgramClass::kNormal;
  bool finding_seeds_ = false;
  bool fetching_map_ = false;
  Lifetime lifetime_;
};

// Adapts `done` to an operation whose value is of no interest.
template <class T>
Done<T> ignoring_value(Done<> done) {
  return [done = std::move(done)](const Result<T>& result) {
    result.ok() ? done(Nothing{}) : done(result.status());
  };
}

// The pause before the next try, after this many have failed.
Duration pause_after(int failures);

}  // namespace tarn::store
