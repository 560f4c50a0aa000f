// A node's links to its workers, and why the recent ones ended.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>

#include "net/endpoint.hpp"
#include "net/handshake.hpp"

namespace tarn::net {

class Workers {
 public:
  Workers(EventLoop& loop, Endpoint& endpoint, NodeId node)
      : loop_(loop), endpoint_(endpoint), node_(node) {}

  void attach(ProgramId program, const std::string& user, WorkerSockets sockets);
  void detach(ProgramId program, Status why);

  std::vector<ProgramId> programs() const;

  // Fails with kNoWorker, or with kDenied if the worker is another user's.
  Result<Link*> link_for(const Envelope& envelope) const;

  // Is told that a worker's link has closed, and gives the fault for the calls that were on it.
  Status link_closed(const Link& link, const Status& cause);

  // Whether the worker is here, and `caller` may have a shortcut to it.
  bool admits(ProgramId program, const Caller& caller) const;
  // Gives the connection to its program's worker, if that admits its peer.
  Status hand_over(Connection connection);
  void shortcut_closed(ProgramId program);
  // How many the workers hold, all together.
  std::size_t shortcuts() const { return shortcuts_; }

 private:
  struct Worker {
    std::string user;
    std::array<std::shared_ptr<Link>, 2> lanes;
    os::Descriptor handover;
    std::size_t shortcuts = 0;
  };

  struct Ending {
    ProgramId program{};
    std::string user;
    Status why;  // It may quote what the worker printed.
  };

  Status absence_of(ProgramId program, const Caller& asker) const;

  EventLoop& loop_;
  Endpoint& endpoint_;
  NodeId node_;
  absl::flat_hash_map<ProgramId, Worker> workers_;
  std::size_t shortcuts_ = 0;
  std::deque<Ending> endings_;  // The latest first.
};

}  // namespace tarn::net
