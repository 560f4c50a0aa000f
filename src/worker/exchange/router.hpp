// Carries a launch's parcels to the other workers, in bundles. Each recipient has a *lane* of its
// own, so a slow one holds up nothing but what is meant for it.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <vector>

#include "base/ids.hpp"
#include "base/scheduler.hpp"
#include "base/wire.hpp"

namespace tarn::exchange {

struct Parcel {
  enum class Kind : std::uint8_t { kRecords, kPieces, kWrites, kFinished, kHanded, kHandedAll };
  NodeId to{};
  Kind kind = Kind::kRecords;
  Buffer bytes;
  TARN_FIELDS(to, kind, bytes)
};

// All its parcels are for one worker.
struct Bundle {
  std::vector<Parcel> parcels;
  TARN_FIELDS(parcels)

  std::size_t bytes() const;
};

// It belongs to one thread, and does no I/O of its own.
class Router {
 public:
  // Calls its task later, once the bundle has been taken in.
  using Transmit = std::function<void(NodeId, Bundle, Task)>;

  // Each lane has a bundle on its way, or as many full ones as fit `lane_bytes`.
  Router(std::size_t bundle_bytes, std::size_t lane_bytes, Transmit transmit)
      : bundle_bytes_(bundle_bytes), lane_bytes_(lane_bytes), transmit_(std::move(transmit)) {}

  void send(std::vector<Parcel> parcels);
  // For one of the few workers that get far more than the rest. Its bundles grow too.
  void widen(NodeId to, std::size_t lane_bytes) { lanes_[to].widened_bytes = lane_bytes; }

 private:
  struct Lane {
    std::deque<Parcel> waiting;
    std::size_t waiting_bytes = 0;
    std::size_t sent_bytes = 0;  // And not yet arrived.
    std::size_t widened_bytes = 0;
  };

  void flush(NodeId to);

  const std::size_t bundle_bytes_;
  const std::size_t lane_bytes_;
  const Transmit transmit_;
  absl::node_hash_map<NodeId, Lane> lanes_;
};

}  // namespace tarn::exchange
