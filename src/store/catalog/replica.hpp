// This node's copy of the catalog's state, and the way to its log.
#pragma once

#include <functional>
#include <memory>

#include "store/catalog/map_cache.hpp"
#include "store/catalog/service.hpp"
#include "store/catalog/state.hpp"
#include "store/replication/host.hpp"

namespace tarn::catalog {

// Every node has one. On a node that is not a replica of the catalog it is empty, and never leads.
class Replica {
 public:
  // `on_leadership` is called whenever leading() changes. `options` must outlive it.
  Replica(replication::Host& host, net::Transport& transport, MapCache& cache,
          const ServiceOptions& options, std::function<void()> on_leadership);

  // Empties the state, and gives the host's handle on it.
  std::unique_ptr<replication::StateMachine> make_state_machine();

  const State& state() const { return state_; }
  replication::FoundingId founding() const { return host_.founding(); }
  // True if this replica believes that it leads, and has logged its first entry.
  // The token of the log's last era. It changes if the catalog may have gone back.
  std::uint64_t era() const;
  bool leading() const { return leading_; }
  LogIndex applied_index() const { return host_.applied_index(kCatalogGroup); }
  LogIndex saved_by_all() const { return host_.saved_by_all(kCatalogGroup); }

  // Gives what the entry's application did. After kNotLeader it may yet be applied.
  void propose(const Entry& entry, Done<Outcome> done);
  // Succeeds once state() holds every entry that was committed before this call.
  void confirm(Done<> done);
  Status not_leader() const;

 private:
  class Machine;

  void begin();
  void gather_maps(Task then);
  void propose_first(const Entry& entry);
  void update();
  Status for_caller(const Status& failure) const;

  replication::Host& host_;
  net::Transport& transport_;
  Scheduler& scheduler_;
  MapCache& cache_;
  const ServiceOptions& options_;
  std::function<void()> on_leadership_;
  State state_;
  std::uint64_t tenure_ = 0;  // Counts the times that it was elected or deposed.
  bool elected_ = false;
  bool begun_ = false;
  bool leading_ = false;
};

}  // namespace tarn::catalog
