// The newest cluster map that a node or client has heard of.
#pragma once

#include <functional>
#include <utility>

#include "store/blocks/router.hpp"
#include "store/catalog/placement.hpp"

namespace tarn::catalog {

class MapCache {
 public:
  // `on_map` may be empty.
  MapCache(ClusterMap first, std::function<void(const ClusterMap&)> on_map)
      : map_(std::move(first)), on_map_(std::move(on_map)) {}
  MapCache(const MapCache&) = delete;
  MapCache& operator=(const MapCache&) = delete;

  const ClusterMap& map() const { return map_; }

  // Takes `map` if it is newer.
  void learn(const ClusterMap& map) {
    if (map.version <= map_.version) return;
    map_ = map;
    if (on_map_) on_map_(map_);
  }

  // For a router, which must not outlive this.
  blocks::ReplicasOf holders() const {
    return [this](GroupId group) { return holders_of(map_, group); };
  }

 private:
  ClusterMap map_;
  std::function<void(const ClusterMap&)> on_map_;
};

}  // namespace tarn::catalog
