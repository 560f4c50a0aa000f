#include "worker/launch/peers.hpp"

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

// The caller can tell better which of two nodes is cut off, and finds that out within this time.
constexpr auto kWaitForCaller = std::chrono::seconds(1);

}  // namespace

void Peers::call(Call call) {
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
    return launch_.host().loop.after(kWaitForCaller,
                                     [this, launch = launch_.shared_from_this(), ticket,
                                      cause = reply.status()] { fail(ticket, cause); });
  }
  if (!reply.ok()) return fail(ticket, reply.status());
  const auto found = calls_.extract(ticket);
  if (!found) return;
  const Call& call = found.mapped();
  note_heard(call.request.to.node);
  launch_.loop_side().reporter.timesheet().note_call(size_of(call.request.payload), reply->size());
  if (Status status = call.done(std::move(*reply), taken); !status.ok())
    launch_.give_up(std::move(status), call.request.to.node);
}

void Peers::fail(std::uint64_t ticket, const Status& cause) {
  if (const auto found = calls_.extract(ticket))
    launch_.give_up(cause, found.mapped().request.to.node);
}

void Peers::note_heard(NodeId node) { heard_at_[node] = launch_.host().loop.now(); }

const Peers::Call* Peers::oldest_call() const {
  const auto oldest =
      std::ranges::min_element(calls_, {}, [](const auto& entry) { return entry.first; });
  return oldest == calls_.end() ? nullptr : &oldest->second;
}

}  // namespace tarn::worker
