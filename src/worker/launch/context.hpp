// What a launch is on one worker, and how much of that it may use. None of this changes as it runs.
#pragma once

#include <memory>

#include "worker/host.hpp"
#include "worker/protocol/launches.hpp"

namespace tarn::worker {

// Any thread may call it.
class LaunchContext {
 public:
  // `kernel` is null for an idle launch.
  LaunchContext(Host& host, std::shared_ptr<workspace::Workspace> workspace, StartLaunch message,
                const detail::Kernel* kernel);

  Host& host() const { return host_; }
  workspace::Workspace& workspace() const { return *workspace_; }
  const workspace::OpenArray& array(Slot slot) const { return *workspace_->array(slot); }
  const StartLaunch& message() const { return message_; }
  Duration age() const { return host_.loop.now() - arrived_; }
  double age_ns() const { return static_cast<double>(age().count()); }
  LaunchRef ref() const { return message_.ref(); }
  bool runs_bodies() const { return kernel_ != nullptr; }
  const detail::Kernel& kernel() const { return *kernel_; }
  const void* state() const { return state_ ? state_->get() : nullptr; }
  // Null unless it is a loop.
  const globals::SealedHeap* state_heap() const { return state_ ? &state_->heap() : nullptr; }
  // Where its iterations start.
  const placement::HomeTable& starts() const { return lone_ ? *lone_ : workspace_->homes(); }
  bool is_serial() const { return message_.serial; }
  // How many of the worker's threads take part, from the first.
  std::uint32_t threads() const { return kernel_ == nullptr ? 0 : threads_; }

  workspace::Pager& pager() const { return pager_; }
  // Its part of the worker's memory.
  std::size_t share() const { return pager_.launch_share() / message_.members; }
  // How much its threads may hold at once, in blocks and in buffers of their own; and one of them.
  std::size_t all_working_bytes() const { return working_bytes() * threads_; }
  std::size_t working_bytes() const;
  // Whether a home's share of the array is too large to stay in its memory.
  bool is_on_disk(Slot slot) const;
  bool is_paging() const { return pager_.is_paging(); }

 private:
  std::uint32_t choose_threads() const;

  Host& host_;
  const Time arrived_ = host_.loop.now();
  const std::shared_ptr<workspace::Workspace> workspace_;
  const StartLaunch message_;
  std::optional<placement::HomeTable> lone_;  // For a lot, or a loop that one worker runs.
  const detail::Kernel* kernel_;
  std::shared_ptr<const LoadedState> state_;
  workspace::Pager& pager_ = host_.cache.pager();
  const std::uint32_t threads_ = choose_threads();
};

}  // namespace tarn::worker
