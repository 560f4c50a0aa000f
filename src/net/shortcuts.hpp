// Connections straight to a worker, from its program's other workers or from its caller.
//
// A shortcut only saves time. Calls go through the nodes until they have earned one, and again if
// it breaks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "net/endpoint.hpp"

namespace tarn::net {

class Shortcuts {
 public:
  // Begins to make a shortcut, which is later given to add() unless refused() is called.
  using Dial = std::function<void(Address to, Lane lane)>;

  explicit Shortcuts(Dial dial) : dial_(std::move(dial)) {}

  // Null unless the request can take a shortcut now.
  Link* link_for(const Request& request) const;

  // Notes a request to or from `worker` that went through the nodes. Only one of two ends counts.
  void count(Address worker, const Request& request);

  void add(const std::shared_ptr<Link>& link);
  void refused();

  // Closes those that were idle since the last call, and starts the counts afresh.
  void tidy();

 private:
  struct Way {
    std::weak_ptr<Link> link;
    std::size_t weight = 0;
    bool dialled = false;
  };
  using Key = std::tuple<NodeId, ProgramId, Lane>;

  Dial dial_;
  absl::flat_hash_map<Key, Way> ways_;
  int refusals_ = 0;  // Each doubles the price, so that scarce shortcuts go to the busiest ways.
};

}  // namespace tarn::net
