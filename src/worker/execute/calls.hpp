// One thread's `on` calls: where each runs, and the batches of those that are shipped.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "placement/model.hpp"
#include "worker/execute/call_records.hpp"
#include "worker/execute/fiber.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {

class ThreadScheduler;

class Calls {
 public:
  explicit Calls(ThreadScheduler& thread) : thread_(thread) {}

  // From a fiber, as their namesakes in detail.
  std::byte* place_call(const detail::Kernel& kernel, const detail::Anchor& anchor,
                        std::size_t size, const void* return_address);
  const std::byte* ship_call();
  std::byte* result_space(std::size_t size);
  // Whether the latest read so much that their reads of one block, though mixed with others', are
  // dense.
  bool read_much() const;

  // A stage has made `count` calls at their block in `ns`, of which `own` started on this worker.
  void note_staged(const detail::staged::CallSite& where, const workspace::BlockKey& block,
                   std::size_t count, std::size_t own, double ns);

  // Of the calls that it has served or sent. A thread may have made its last report before it
  // serves one, so this goes back with each reply.
  void note_effects(const RunCalls::Effects& more);
  const RunCalls::Effects& effects() const { return effects_; }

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
  struct CallSite;
  struct CallBatch {
    CallSite* site = nullptr;
    NodeId node{};
    CallRecords records;
    Parked fibers;
    double load_ns = 0;
    std::uint32_t requests = 0;  // On their way.
    bool is_urgent = false;      // Another worker waits for one of its calls.
  };
  struct CallSite {
    const detail::Kernel* kernel = nullptr;
    int size_class = 0;
    CodeAddress address;
    detail::SourceLine source;
    placement::Site* estimates = nullptr;
    SiteReport report;
    absl::node_hash_map<NodeId, CallBatch> batches;
  };

  std::byte* choose(CallSite& site, const View& view, const detail::Anchor& anchor,
                    BlockNumber block, std::size_t size);
  void count_at_block(CallSite& site, const workspace::BlockKey& block, std::size_t count,
                      std::size_t own);
  const std::byte* call_at_block();
  const std::byte* call_from_copy(const CallSite& site, Bytes call);
  // Gives the packed result. Only a call that has a block may run in a window.
  const std::byte* call_here(const CallSite& site, const std::byte* call,
                             std::optional<workspace::BlockKey> block);
  CallSite& site_of(const detail::Kernel& kernel, const detail::SourceLine& source,
                    std::size_t size);
  static void count(CallSite& site, const placement::Choice& choice);
  static std::size_t result_bytes(const CallBatch& batch);
  void send(CallBatch& batch);

  ThreadScheduler& thread_;
  absl::node_hash_map<std::pair<const detail::Kernel*, int>, CallSite> sites_;
  // Kept apart for batches with nested calls, whose reads go into this worker's log too.
  absl::flat_hash_map<std::pair<NodeId, bool>, RunCalls::LogMark> known_;
  CallSite* last_site_ = nullptr;
  CallBatch* shipping_ = nullptr;  // Null for the call that a record came to make,
  workspace::BlockKey block_;      // about this block.
  std::vector<std::byte> arguments_;
  std::vector<std::byte> result_;
  std::size_t result_size_ = 0;
  bool is_carried_ = false;  // The record has brought the call's result.
  CallBatch* full_ = nullptr;
  RunCalls::Effects effects_;
};

}  // namespace tarn::worker
