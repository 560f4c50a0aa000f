// Gets the parts of other homes' blocks that a worker's tiles read. All of this is for the loop's
// thread.
#pragma once

#include <atomic>
#include <deque>

#include "worker/protocol/tiles.hpp"

namespace tarn::worker {

class Launch;

struct Halo {
  Halo(const workspace::BlockKey& key, NodeId home) : key(key), home(home) {}

  void cover(const detail::Lattice& part);
  Index elements() const { return detail::Lattice{.count = box.extents}.size(); }

  const workspace::BlockKey key;
  const NodeId home;
  layout::Region box{};  // Within its block.
  bool is_asked = false;
  Buffer values;
  std::atomic<bool> came = false;  // Then any thread may read them.
};

// Whether that node has a replica of the group, as far as this worker knows.
bool stores(const Launch& launch, NodeId node, GroupId group);

class Halos {
 public:
  // If it `uses_replicas`, it reads what it can from its own node. That costs the link nothing, and
  // a home whose blocks are on disk would have had to read them too.
  Halos(Launch& launch, bool uses_replicas, Task on_arrival)
      : launch_(launch), uses_replicas_(uses_replicas), on_arrival_(std::move(on_arrival)) {}

  void fetch(const std::shared_ptr<Halo>& halo);

 private:
  void fetch_from_home(const std::shared_ptr<Halo>& halo);
  void start_reads();
  Result<Buffer> read(const Halo& halo, const workspace::StoredVersion& version) const;
  void deliver(Halo& halo, Buffer values) const;

  Launch& launch_;
  const bool uses_replicas_;
  const Task on_arrival_;
  std::deque<std::pair<std::shared_ptr<Halo>, workspace::StoredVersion>> to_read_;
  std::uint32_t reads_ = 0;
};

void serve(const std::shared_ptr<Launch>& launch, const FindStored& request,
           const Done<FindStored::Reply>& done);

}  // namespace tarn::worker
