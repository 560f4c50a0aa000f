// Gets the parts of other homes' blocks that a worker's tiles read. All of this is for the loop's
// thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <map>

#include "worker/protocol/tiles.hpp"

namespace tarn::worker {

class Launch;
class Sweeps;

struct Halo {
  Halo(const workspace::BlockKey& key, NodeId home) : key(key), home(home) {}

  void cover(const detail::Lattice& part);
  bool overlaps(const detail::Lattice& part) const;
  Index elements() const { return detail::Lattice{.count = box.extents}.size(); }

  const workspace::BlockKey key;
  const NodeId home;
  layout::Region box{};  // Within its block.
  bool is_asked = false;
  bool is_asked_of_home = false;
  bool is_sought_in_store = false;
  Buffer values;
  std::atomic<bool> came = false;  // Then any thread may read them.
};

// Whether that node has a replica of the group, as far as this worker knows.
bool stores(const Launch& launch, NodeId node, GroupId group);

class Halos {
 public:
  // If it `uses_replicas`, it reads what it can from its own node. That costs the link nothing, and
  // a home whose blocks are on disk would have had to read them too. It then also turns to others'
  // replicas when the threads wait for a home, though those send whole blocks.
  Halos(Launch& launch, Sweeps& sweeps, bool uses_replicas)
      : launch_(launch), sweeps_(sweeps), uses_replicas_(uses_replicas) {}

  void fetch(const std::shared_ptr<Halo>& halo);
  void learn(const workspace::BlockKey& key, const FindStored::Reply& version) {
    known_[key] = version;
  }

 private:
  void fetch_from_home(const std::shared_ptr<Halo>& halo);
  void fetch_from_store(const std::shared_ptr<Halo>& halo);
  void look_for_late_homes();
  void start_reads();
  Result<Buffer> read(const Halo& halo, const workspace::StoredVersion& version) const;
  void deliver(Halo& halo, Buffer values) const;

  Launch& launch_;
  Sweeps& sweeps_;
  const bool uses_replicas_;
  std::deque<std::pair<Time, std::weak_ptr<Halo>>> watched_;  // Since they were asked of homes.
  std::map<NodeId, Time> late_until_;
  absl::flat_hash_map<workspace::BlockKey, FindStored::Reply> known_;
  std::deque<std::pair<std::shared_ptr<Halo>, workspace::StoredVersion>> to_read_;
  std::uint32_t reads_ = 0;
};

void serve(const std::shared_ptr<Launch>& launch, const FindStored& request,
           const Done<FindStored::Reply>& done);

}  // namespace tarn::worker
