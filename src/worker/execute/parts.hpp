// Fetches, for a call that runs away from its block, the box of the block that such calls read.
// That takes one round trip, where reading its elements in turn would take one each.
#pragma once

#include <absl/container/node_hash_map.h>

#include <vector>

#include "placement/model.hpp"
#include "worker/execute/fiber.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {

class ThreadScheduler;

// What one call has fetched.
struct Part {
  Slot slot = detail::kNoSlot;  // Of the element that the call names.
  Point4 anchor{};
  layout::Region box{};
  std::vector<std::byte> values;
  placement::CallReach touched;
  std::uint64_t reads = 0;
  std::uint64_t bytes_fetched = 0;
  int fetches = 0;

  // Null for an element outside the box.
  const std::byte* find(const Point4& index, std::size_t element_size) const {
    std::uint64_t offset = 0;
    for (int a = 0; a < kMaxRank; ++a) {
      const auto within = static_cast<std::uint64_t>(index[a] - box.first[a]);
      if (within >= static_cast<std::uint64_t>(box.extents[a])) return nullptr;
      offset = offset * box.extents[a] + within;
    }
    return values.data() + offset * element_size;
  }
};

class Parts {
 public:
  explicit Parts(ThreadScheduler& thread) : thread_(thread) {}

  // From a fiber, which it may suspend. Gives the element as the snapshot has it, or null if it is
  // better read alone.
  const std::byte* read(Part& part, const placement::Site& site, const View& view,
                        const Point4& index) {
    ++part.reads;
    for (int a = 0; a < kMaxRank; ++a) part.touched.include(a, index[a] - part.anchor[a]);
    const std::byte* value = part.find(index, view.array->element_size);
    return value != nullptr ? value : fetch(part, site, view, index);
  }

  // From the scheduler.
  void send_full() {
    if (full_ != nullptr) send(*std::exchange(full_, nullptr));
  }
  bool send_all();

 private:
  struct PartBatch {
    NodeId node{};
    Slot slot = 0;
    std::vector<FetchParts::BoxOfBlock> parts;
    std::vector<std::uint32_t> offsets;  // In the reply.
    std::size_t bytes = 0;
    double body_ns = 0;  // Of the calls that wait for it.
    Parked fibers;
    std::uint32_t requests = 0;  // On their way.
  };

  const std::byte* fetch(Part& part, const placement::Site& site, const View& view,
                         const Point4& index);
  void send(PartBatch& batch);

  ThreadScheduler& thread_;
  absl::node_hash_map<std::pair<NodeId, Slot>, PartBatch> batches_;
  PartBatch* full_ = nullptr;
};

}  // namespace tarn::worker
