// A node's links to its workers, and why the recent ones ended.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>

#include "net/endpoint.hpp"

namespace tarn::net {

class Workers {
 public:
  Workers(EventLoop& loop, Endpoint& endpoint, NodeId node)
      : loop_(loop), endpoint_(endpoint), node_(node) {}

  void attach(ProgramId program, const std::string& user, int control_socket, int bulk_socket);
  void detach(ProgramId program, std::string reason);

  // Fails with kNoWorker, or with kDenied if the worker is another user's.
  Result<Link*> link_for(const Envelope& envelope) const;

  // Is told that a worker's link has closed, and gives the fault for the calls that were on it.
  Status link_closed(const Link& link, const Status& cause);

 private:
  Status absence_of(ProgramId program) const;

  EventLoop& loop_;
  Endpoint& endpoint_;
  NodeId node_;
  absl::flat_hash_map<ProgramId, std::array<std::shared_ptr<Link>, 2>> lanes_;
  std::deque<std::pair<ProgramId, std::string>> endings_;  // The latest first.
};

}  // namespace tarn::net
