// What the parts of one worker process share.
#pragma once

#include <atomic>
#include <map>

#include "base/codec/encoders.hpp"
#include "net/transport.hpp"
#include "placement/estimate.hpp"
#include "store/client/client.hpp"
#include "worker/idle_poll.hpp"
#include "worker/job.hpp"
#include "worker/launch/loaded_state.hpp"
#include "worker/launch/prefetch.hpp"
#include "worker/link_rate.hpp"
#include "worker/pace.hpp"
#include "worker/timesheet/sampler.hpp"
#include "worker/workspace/block_cache.hpp"

namespace tarn::worker {

class Launch;
class LoopPlans;
struct SealedStore;

struct Host {
  net::Address self;
  std::uint32_t threads = 1;
  Scheduler& loop;
  net::Transport& transport;  // Only for the loop's thread, as is the store.
  store::Client& store;
  workspace::BlockCache& cache;
  IdlePoll idle_poll{threads};
  Sampler sampler{loop, idle_poll};
  Task wake_threads;  // Makes those that run bodies look at their launches again.
  Pace pace{loop, self.program, [this](bool is_held) {
              cache.pager().set_held(is_held);
              if (!is_held) wake_threads();
            }};
  // These two are for the loop's thread. The second says whether a thread is in one of its bodies.
  std::function<std::optional<Overrun>(const Launch&)> find_overrun;
  std::function<bool(const Launch&)> is_running;
  std::atomic<std::int64_t> backlog_ns = 0;  // The shipped calls that wait here.
  LinkRate link{transport, self.node};
  Prefetches prefetches;
  std::shared_ptr<LoopPlans> plans;     // Made for the first loop.
  std::shared_ptr<SealedStore> sealed;  // Likewise.
  LoadedStates states;
  codec::Encoders encoders;  // For the loop's thread to hand out.

  // What the loop's thread has measured in earlier launches.
  std::map<const detail::Kernel*, placement::Estimate> record_times;
  std::map<const detail::Kernel*, workspace::WritingHabit> habits;
};

}  // namespace tarn::worker
