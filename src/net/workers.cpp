#include "net/workers.hpp"

#include <algorithm>

#include "net/peers.hpp"
#include "net/stream.hpp"

namespace tarn::net {
namespace {

// A crashed worker's sockets close a moment before its node learns how it died.
constexpr Duration kTimeToLearnWhy = std::chrono::milliseconds(500);
constexpr std::size_t kRememberedEndings = 256;

}  // namespace

void Workers::attach(ProgramId program, const std::string& user, int control_socket,
                     int bulk_socket) {
  TARN_CHECK(program != ProgramId{} && user.size() <= config::kMaxUserName);
  if (lanes_.contains(program)) detach(program, "the worker was replaced");
  const Caller worker{Caller::Role::kWorker, user, {node_, program}};
  const auto open_lane = [&](Lane lane, int socket) {
    auto link =
        endpoint_.add_link({.caller = worker, .lane = lane, .name = name_of(worker.address)});
    link->linger(kTimeToLearnWhy);
    link->open(adopt_local_socket(loop_, socket));
    return link;
  };
  lanes_[program] = {open_lane(Lane::kControl, control_socket),
                     open_lane(Lane::kBulk, bulk_socket)};
}

void Workers::detach(ProgramId program, std::string reason) {
  if (const auto worker = lanes_.extract(program)) {
    for (const auto& link : worker.mapped()) link->drain_and_close({Code::kNoWorker, reason});
  }
  endings_.emplace_front(program, std::move(reason));
  if (endings_.size() > kRememberedEndings) endings_.pop_back();
}

Result<Link*> Workers::link_for(const Envelope& envelope) const {
  const auto worker = lanes_.find(envelope.request.to.program);
  if (worker == lanes_.end()) return absence_of(envelope.request.to.program);
  Link& link = *worker->second.at(static_cast<std::size_t>(envelope.request.lane));
  const std::string& user = envelope.caller.user;
  if (!user.empty() && user != link.peer().caller.user) {
    return fault(Code::kDenied, "{} belongs to another user", link.peer().name);
  }
  if (!link.usable()) return absence_of(envelope.request.to.program);
  return &link;
}

Status Workers::link_closed(const Link& link, const Status& cause) {
  if (cause.code == Code::kNoWorker) return cause;
  Status ended = fault(Code::kNoWorker, "{} has ended: {}", link.peer().name, cause.message);
  const auto worker = lanes_.find(link.peer().caller.address.program);
  if (worker != lanes_.end() &&
      worker->second.at(static_cast<std::size_t>(link.peer().lane)).get() == &link) {
    detach(worker->first, ended.message);
  }
  return ended;
}

Status Workers::absence_of(ProgramId program) const {
  const auto ending =
      std::ranges::find(endings_, program, &std::pair<ProgramId, std::string>::first);
  if (ending != endings_.end()) return {Code::kNoWorker, ending->second};
  return fault(Code::kNoWorker, "the program has no worker on node {}", number(node_));
}

}  // namespace tarn::net
