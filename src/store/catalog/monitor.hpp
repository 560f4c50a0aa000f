// Finds out which nodes are there, and keeps their cached maps current.
#pragma once

#include <map>
#include <set>

#include "store/catalog/map_cache.hpp"
#include "store/catalog/planner.hpp"
#include "store/catalog/service.hpp"

namespace tarn::catalog {

// Works only on the catalog's leader. A new leader has a new one.
class Monitor {
 public:
  Monitor(net::Transport& transport, const MapCache& cache, const ServiceOptions& options)
      : transport_(transport),
        cache_(cache),
        repair_after_(options.repair_after),
        is_faulty_(options.is_faulty) {}

  // Asks every member once, giving the map to those that lack it, and then calls `then`.
  void probe(Probe probe, Task then);

  // Of the newest map that any of them had.
  std::uint64_t newest_version() const { return newest_version_; }
  // The same, but for maps that may be another cluster's.
  std::uint64_t proven_version() const { return proven_version_; }
  // Whether the last probe has found a node newly unfit or fit, which the next will tell the
  // others.
  bool has_news() const { return has_news_; }
  const Health& health() const { return health_; }
  const Usages& usages() const { return usages_; }
  // The groups whose leaders, in the last probe, found that the map was wrong about them.
  const Moves& astray() const { return astray_; }
  const std::map<GroupId, GroupRange>& misjudged() const { return misjudged_; }

  // Whether any node's disk was nearly full then.
  bool is_room_needed() const { return is_room_needed_; }

 private:
  struct Contact {
    // Every node starts with the first map. One that didn't answer may be gone, restarted or only
    // overloaded, so it gets no map until it has said which it has.
    std::optional<std::uint64_t> version = 1;
    std::optional<Time> unfit_since;  // Silent, or slow and faulty.
  };

  Absences absences() const;
  void count_on();
  void probe_again(NodeId node, net::Request request, Task then);
  void hear(NodeId node, const Result<ProbeReply>& reply);

  net::Transport& transport_;
  const MapCache& cache_;
  Duration repair_after_;
  std::function<bool(NodeId)> is_faulty_;
  std::map<NodeId, Contact> contacts_;
  std::uint64_t newest_version_ = 0;
  std::uint64_t proven_version_ = 0;
  bool has_probed_ = false;
  bool has_news_ = false;
  std::optional<std::pair<Absences, Time>> inherited_;  // The freshest, and when it came.
  Health health_;
  Usages usages_;
  bool is_room_needed_ = false;
  Moves astray_;
  std::map<GroupId, GroupRange> misjudged_;
};

}  // namespace tarn::catalog
