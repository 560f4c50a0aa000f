#include "worker/launch/peers.hpp"

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

// Long enough for the caller to find that a node is gone, and to name its stand-in.
constexpr auto kWaitForStandIn = std::chrono::seconds(1);

}  // namespace

void Peers::call(Call call) {
  NodeId& node = call.request.to.node;
  if (const auto found = stand_ins_.find(node); found != stand_ins_.end()) node = found->second;
  Host& host = launch_.host();
  call.sent = host.loop.now();
  host.transport.call(call.request,
                      {.patience = std::chrono::milliseconds(launch_.message().patience_ms)},
                      [this, launch = launch_.shared_from_this(), ticket = ++tickets_,
                       sent = call.sent](Result<Buffer> reply) {
                        answered(ticket, std::move(reply), launch->host().loop.now() - sent);
                      });
  calls_.emplace(tickets_, std::move(call));
}

void Peers::answered(std::uint64_t ticket, Result<Buffer> reply, Duration taken) {
  if (reply.code() == Code::kUnreachable) {
    return launch_.host().loop.after(kWaitForStandIn,
                                     [this, launch = launch_.shared_from_this(), ticket,
                                      cause = reply.status()] { fail(ticket, cause); });
  }
  if (!reply.ok()) return fail(ticket, reply.status());
  const auto found = calls_.extract(ticket);
  if (!found) return;
  const Call& call = found.mapped();
  heard_at_[call.request.to.node] = launch_.host().loop.now();
  launch_.loop_side().reporter.timesheet().note_call(size_of(call.request.payload), reply->size());
  if (!call.is_pure) entangled_.insert(call.request.to.node);
  if (Status status = call.done(std::move(*reply), taken); !status.ok())
    launch_.give_up(std::move(status), call.request.to.node);
}

void Peers::fail(std::uint64_t ticket, const Status& cause) {
  if (const auto found = calls_.extract(ticket))
    launch_.give_up(cause, found.mapped().request.to.node);
}

bool Peers::admit(NodeId sender, bool is_pure) {
  if (is_replaced(sender)) return false;
  heard_at_[sender] = launch_.host().loop.now();
  if (!is_pure) entangled_.insert(sender);
  return true;
}

const Peers::Call* Peers::oldest_call() const {
  const auto oldest =
      std::ranges::min_element(calls_, {}, [](const auto& entry) { return entry.first; });
  return oldest == calls_.end() ? nullptr : &oldest->second;
}

void Peers::replace(const StandIn& stand_in) {
  stand_ins_.emplace(stand_in.silent, stand_in.node);
  std::vector<std::uint64_t> unanswered;
  for (const auto& [ticket, call] : calls_)
    if (call.request.to.node == stand_in.silent) unanswered.push_back(ticket);
  for (const std::uint64_t ticket : unanswered) call(std::move(calls_.extract(ticket).mapped()));
}

}  // namespace tarn::worker
