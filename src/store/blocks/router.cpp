#include "store/blocks/router.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "net/refusal.hpp"
#include "store/blocks/protocol.hpp"

namespace tarn::blocks {
namespace {

using namespace std::chrono_literals;

// Followers go on naming a cut-off leader until they elect another, so hints to a node that has
// just been silent are ignored.
constexpr Duration kShunSilentFor = 400ms;
constexpr Duration kSilenceRemembered = 5s;
constexpr Duration kLongestPause = 50ms;
// An outage may last an hour, with a call waiting for each group in each program.
constexpr int kWaitPerPause = 100;
constexpr Duration kLongestPauseInOutage = 300ms;
constexpr Duration kLongestWaitOnNode = 5s;  // For the catalog, before it refuses.
constexpr int kAttemptsWithoutPause = 3;

}  // namespace

struct Router::Call {
  GroupId group{};
  net::Request request;
  Done<Buffer> done;
  Time sent{};
  Duration spent{};
  int failures = 0;
  std::set<std::uint32_t> silent{};
  Status last_fault{};
  Status outage{};        // The last kNoMajority, as from a leader that needs the catalog.
  std::string refusal{};  // Why a silent node last refused the connection, in brackets.
  bool has_left_slow_node = false;

  Status no_majority() const {
    if (last_fault.code == Code::kNoMajority) return last_fault;
    if (silent.empty() && !outage.ok()) return outage;
    if (silent.empty()) {
      return fault(Code::kNoMajority,
                   "{} has no leader: fewer than two of its replicas are caught up and in "
                   "touch with each other",
                   name_of(group));
    }
    return fault(Code::kNoMajority, "{} needs 2 of its replicas, but node {} {} not answering{}",
                 name_of(group), fmt::join(silent, " and node "), silent.size() > 1 ? "are" : "is",
                 refusal);
  }
};

Router::Router(net::Transport& transport, ReplicasOf replicas_of, Duration deadline, OnWait on_wait)
    : transport_(transport),
      replicas_of_(std::move(replicas_of)),
      deadline_(deadline),
      on_wait_(std::move(on_wait)) {}

NodeId Router::leader_of(GroupId group) const { return known_or_first(leaders_, group); }

NodeId Router::last_leader_of(GroupId group) const { return known_or_first(last_leaders_, group); }

NodeId Router::known_or_first(const std::map<GroupId, NodeId>& known, GroupId group) const {
  if (const auto found = known.find(group); found != known.end()) return found->second;
  const std::vector<NodeId> replicas = replicas_of_(group);
  return replicas.empty() ? NodeId{} : replicas.front();
}

void Router::call(GroupId group, net::Request request, Done<Buffer> done) {
  attempt(std::make_shared<Call>(Call{group, std::move(request), std::move(done)}));
}

void Router::call_each(std::vector<std::pair<GroupId, net::Request>> requests,
                       std::function<void(std::size_t, Result<Buffer>)> done) {
  const auto shared_done = std::make_shared<decltype(done)>(std::move(done));
  std::vector<std::shared_ptr<Call>> calls;
  std::vector<net::Request> first_attempts;
  for (std::size_t next = 0; auto& [group, request] : requests) {
    auto done_one = [shared_done, position = next++](Result<Buffer> reply) {
      (*shared_done)(position, std::move(reply));
    };
    const auto call = std::make_shared<Call>(Call{group, std::move(request), done_one});
    aim(*call);
    if (transport_.avoids(call->request.to.node)) {
      attempt(call);
    } else {
      first_attempts.push_back(calls.emplace_back(call)->request);
    }
  }
  transport_.call_each(std::move(first_attempts), kRouterCalls,
                       [this, alive = std::weak_ptr(alive_), calls = std::move(calls)](
                           std::size_t position, Result<Buffer> reply) {
                         if (!alive.expired()) on_reply(calls[position], std::move(reply));
                       });
}

// A node that has left may have been switched off. One that no map has named yet is a newcomer.
void Router::forget_leader_if_gone(GroupId group) {
  const auto leader = leaders_.find(group);
  if (leader == leaders_.end()) return;
  if (std::ranges::count(replicas_of_(group), leader->second) > 0) {
    mapped_leaders_[group] = leader->second;
  } else if (const auto mapped = mapped_leaders_.extract(group);
             mapped && mapped.mapped() == leader->second) {
    leaders_.erase(leader);
  }
}

void Router::aim(Call& call) {
  forget_leader_if_gone(call.group);
  call.request.to = {.node = leader_of(call.group)};
  call.sent = transport_.scheduler().now();
}

// A slow node is giving up its lead, and may take seconds to say so. If it does keep it, the call
// comes back and waits.
void Router::attempt(const std::shared_ptr<Call>& call) {
  aim(*call);
  net::CallOptions options = kRouterCalls;
  if (transport_.avoids(call->request.to.node) && !std::exchange(call->has_left_slow_node, true))
    options.timeout = options.patience;
  transport_.call(call->request, options,
                  [this, alive = std::weak_ptr(alive_), call](Result<Buffer> reply) {
                    if (!alive.expired()) on_reply(call, std::move(reply));
                  });
}

void Router::on_reply(const std::shared_ptr<Call>& call, Result<Buffer> reply) {
  const NodeId asked = call->request.to.node;
  if (reply.code() == Code::kUnreachable) {
    call->silent.insert(number(asked));
    if (net::is_refusal(reply.status()))
      call->refusal = fmt::format(" ({})", reply.status().message);
    // A hint may name a new node that this map lacks. It is not silent, and a newer map is near.
    if (std::ranges::count(replicas_of_(call->group), asked) > 0) note_silence(asked);
  } else if (reply.code() == Code::kNotLeader || reply.code() == Code::kNoMajority) {
    call->silent.erase(number(asked));
  } else {
    last_leaders_[call->group] = asked;
    return call->done(std::move(reply));
  }
  call->last_fault = reply.status();
  if (reply.code() == Code::kNoMajority) call->outage = reply.status();
  // The group may have moved, and the map that this refusal makes its owner fetch is near.
  const bool awaits_map =
      call->failures == 0 && reply.code() == Code::kNotLeader && !leader_in(reply.status());
  if (!awaits_map) choose_next(*call, reply.status());

  Scheduler& scheduler = transport_.scheduler();
  const int pauses = std::max(awaits_map ? 1 : 0, ++call->failures - kAttemptsWithoutPause);
  const Duration longest =
      std::clamp(call->spent / kWaitPerPause, kLongestPause, kLongestPauseInOutage);
  const Duration pause = std::min<Duration>(pauses * 5ms, longest);
  // An attempt that took longer than any can was held up by a pause of this process.
  const Duration longest_attempt =
      reply.code() == Code::kNoMajority ? kLongestWaitOnNode : 2 * kRouterCalls.patience;
  call->spent += std::min(scheduler.now() - call->sent, longest_attempt) + pause;
  if (transport_.is_time_to_give_up(call->spent, deadline_)) return call->done(call->no_majority());
  if (on_wait_ && call->spent >= kLongWait) on_wait_(call->no_majority());
  scheduler.after(pause, [this, alive = std::weak_ptr(alive_), call] {
    if (!alive.expired()) attempt(call);
  });
}

bool Router::was_silent_within(NodeId node, Duration span) const {
  const auto silent = silent_at_.find(node);
  return silent != silent_at_.end() && transport_.scheduler().now() - silent->second < span;
}

bool Router::was_silent_lately(NodeId node) const {
  return was_silent_within(node, kSilenceRemembered);
}

bool Router::is_shunned(NodeId node) const { return was_silent_within(node, kShunSilentFor); }

void Router::choose_next(const Call& call, const Status& failure) {
  const NodeId asked = call.request.to.node;
  if (leader_of(call.group) != asked) return;  // Another call has learned more since.
  if (const auto hint = leader_in(failure); hint && *hint != asked && !is_shunned(*hint)) {
    leaders_[call.group] = *hint;
    return;
  }
  std::vector<NodeId> in_turn = replicas_of_(call.group);
  if (in_turn.empty()) return;
  if (const auto position = std::ranges::find(in_turn, asked); position != in_turn.end()) {
    std::rotate(in_turn.begin(), position + 1, in_turn.end());
  }
  const auto next =
      std::ranges::find_if_not(in_turn, [this](NodeId node) { return is_shunned(node); });
  leaders_[call.group] = next == in_turn.end() ? in_turn.front() : *next;
}

}  // namespace tarn::blocks
