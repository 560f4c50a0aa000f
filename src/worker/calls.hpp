// One thread's `on` calls: where each runs, and the batches of those that are shipped.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "placement/model.hpp"
#include "worker/call_records.hpp"
#include "worker/fiber.hpp"
#include "worker/launch.hpp"

namespace tarn::worker {

class Run;

class Calls {
 public:
  explicit Calls(Run& run) : run_(run) {}

  // From a fiber, as detail::place_call() and detail::ship_call().
  std::byte* place(const detail::Kernel& kernel, const detail::Anchor& anchor, std::size_t size,
                   const void* return_address);
  const std::byte* ship();

  // From the scheduler.
  void begin_slice();
  // Whether new iterations should wait, so that their calls are placed on newer facts.
  bool has_enough_under_way() const;
  void send_full() {
    if (full_ != nullptr) send(*std::exchange(full_, nullptr));
  }
  bool send_all();
  // Adds what has happened since the last report.
  void report(Outcome& outcome);

 private:
  struct Site;
  struct Batch {
    Site* site = nullptr;
    NodeId node{};
    CallRecords records;
    Parked fibers;
    double load_ns = 0;
    std::uint32_t requests = 0;  // On their way.
    bool is_urgent = false;      // Another worker waits for one of its calls.
  };
  struct Site {
    const detail::Kernel* kernel = nullptr;
    int size_class = 0;
    CodeAddress address;
    detail::SourceLine source;
    placement::Site* estimates = nullptr;
    SiteReport report;
    absl::node_hash_map<NodeId, Batch> batches;
  };

  Site& site_of(const detail::Kernel& kernel, const detail::SourceLine& source, std::size_t size);
  static void count(Site& site, const placement::Choice& choice, std::size_t size);
  static std::size_t result_bytes(const Batch& batch);
  void send(Batch& batch);

  Run& run_;
  absl::node_hash_map<std::pair<const detail::Kernel*, int>, Site> sites_;
  // Kept apart for batches with nested calls, whose reads go into this worker's log too.
  absl::flat_hash_map<std::pair<NodeId, bool>, RunCalls::LogMark> known_;
  Site* last_site_ = nullptr;
  Batch* shipping_ = nullptr;  // Null for the call that a visitor came to make.
  std::vector<std::byte> visitors_call_;
  Batch* full_ = nullptr;
};

}  // namespace tarn::worker
