#include "net/workers.hpp"

#include <algorithm>

#include "net/handover.hpp"

namespace tarn::net {
namespace {

// A crashed worker's sockets close a moment before its node learns how it died.
constexpr Duration kTimeToLearnWhy = std::chrono::milliseconds(500);
constexpr std::size_t kRememberedEndings = 256;

}  // namespace

void Workers::attach(ProgramId program, const std::string& user, WorkerSockets sockets) {
  TARN_CHECK(program != ProgramId{} && user.size() <= config::kMaxUserName);
  if (workers_.contains(program)) detach(program, {.message = "the worker was replaced"});
  const auto open_lane = [&](Lane lane, os::Descriptor& socket) {
    auto link = endpoint_.add_link(peer_at({node_, program}, user, lane));
    link->linger(kTimeToLearnWhy);
    link->open(std::make_unique<Stream>(loop_, socket.release()));
    return link;
  };
  workers_[program] = {
      user,
      {open_lane(Lane::kControl, sockets.control), open_lane(Lane::kBulk, sockets.bulk)},
      std::move(sockets.handover)};
}

void Workers::detach(ProgramId program, Status why) {
  why.code = Code::kNoWorker;
  const auto earlier = std::ranges::find(endings_, program, &Ending::program);
  std::string user = earlier == endings_.end() ? std::string() : earlier->user;
  if (const auto worker = workers_.extract(program)) {
    user = worker.mapped().user;
    shortcuts_ -= worker.mapped().shortcuts;
    for (const auto& link : worker.mapped().lanes) link->drain_and_close(why);
  }
  endings_.push_front({program, std::move(user), std::move(why)});
  if (endings_.size() > kRememberedEndings) endings_.pop_back();
}

std::vector<ProgramId> Workers::programs() const {
  std::vector<ProgramId> all;
  all.reserve(workers_.size());
  for (const auto& [program, worker] : workers_) all.push_back(program);
  return all;
}

Result<Link*> Workers::link_for(const Envelope& envelope) const {
  const auto worker = workers_.find(envelope.request.to.program);
  if (worker == workers_.end()) return absence_of(envelope.request.to.program, envelope.caller);
  Link& link = *worker->second.lanes.at(static_cast<std::size_t>(envelope.request.lane));
  const std::string& user = envelope.caller.user;
  if (!user.empty() && user != worker->second.user) {
    return fault(Code::kDenied, "{} belongs to another user", link.peer().name);
  }
  if (!link.usable()) return absence_of(envelope.request.to.program, envelope.caller);
  return &link;
}

Status Workers::link_closed(const Link& link, const Status& cause) {
  if (cause.code == Code::kNoWorker) return cause;
  Status ended = fault(Code::kNoWorker, Reason::kUnexplainedEnd, "{} has ended: {}",
                       link.peer().name, cause.message);
  const auto worker = workers_.find(link.peer().caller.address.program);
  if (worker != workers_.end() &&
      worker->second.lanes.at(static_cast<std::size_t>(link.peer().lane)).get() == &link) {
    detach(worker->first, ended);
  }
  return ended;
}

// Two workers can each call the other on their shortcut, so the operator's is no exception.
bool Workers::admits(ProgramId program, const Caller& caller) const {
  const auto worker = workers_.find(program);
  return worker != workers_.end() &&
         (caller.user == worker->second.user ||
          (caller.role == Caller::Role::kClient && caller.user.empty()));
}

Status Workers::hand_over(Connection connection) {
  if (!admits(connection.program, connection.peer.caller)) {
    return absence_of(connection.program, connection.peer.caller);
  }
  Worker& worker = workers_.at(connection.program);
  if (Status sent = net::hand_over(worker.handover.get(), std::move(connection)); !sent.ok()) {
    return sent;
  }
  ++worker.shortcuts;
  ++shortcuts_;
  return {};
}

void Workers::shortcut_closed(ProgramId program) {
  const auto worker = workers_.find(program);
  if (worker == workers_.end() || worker->second.shortcuts == 0) return;
  --worker->second.shortcuts;
  --shortcuts_;
}

Status Workers::absence_of(ProgramId program, const Caller& asker) const {
  const auto ending = std::ranges::find(endings_, program, &Ending::program);
  if (ending != endings_.end() && (asker.user.empty() || asker.user == ending->user))
    return ending->why;
  return fault(Code::kNoWorker, "the program has no worker on node {}", number(node_));
}

}  // namespace tarn::net
