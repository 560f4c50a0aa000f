// One launch on one worker: what its threads share, and what it serves to other workers.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <limits>
#include <memory>
#include <mutex>

#include "worker/host.hpp"
#include "worker/launch/courier.hpp"
#include "worker/launch/exchange.hpp"
#include "worker/launch/launch_blocks.hpp"
#include "worker/launch/launch_writes.hpp"
#include "worker/launch/peers.hpp"
#include "worker/launch/pieces.hpp"
#include "worker/launch/read_log.hpp"
#include "worker/launch/reporter.hpp"
#include "worker/launch/sweeps.hpp"
#include "worker/peer_protocol.hpp"

namespace tarn::worker {

class PlannedLaunch;

// The parts of a launch that only the loop's thread may use.
struct LaunchLoop {
  Courier courier;
  Reporter reporter;
};

// Any thread may call it, except where a member says otherwise.
class Launch : public std::enable_shared_from_this<Launch> {
 public:
  // `kernel` is null for an idle launch.
  Launch(Host& host, std::shared_ptr<workspace::Workspace> workspace, StartLaunch message,
         const detail::Kernel* kernel);

  Host& host() const { return host_; }
  workspace::Workspace& workspace() const { return *workspace_; }
  const workspace::OpenArray& array(Slot slot) const { return *workspace_->array(slot); }
  const StartLaunch& message() const { return message_; }
  double age_ns() const { return static_cast<double>((host_.loop.now() - arrived_).count()); }
  LaunchRef ref() const { return message_.ref(); }
  const detail::Kernel& kernel() const { return *kernel_; }
  const void* state() const { return state_ ? state_->get() : nullptr; }
  // Null unless it is a loop.
  const globals::SealedHeap* state_heap() const { return state_ ? &state_->heap() : nullptr; }
  // Where its iterations start. Stand-ins take pieces over, and don't change this.
  const placement::HomeTable& starts() const { return lone_ ? *lone_ : first_homes_; }
  Pieces* pieces() const { return pieces_.get(); }  // Null unless it is a loop.
  Exchange& exchange() { return exchange_; }
  workspace::Pager& pager() const { return pager_; }
  ReadLog& read_log() { return read_log_; }
  LaunchBlocks& blocks() { return blocks_; }
  const LaunchBlocks& blocks() const { return blocks_; }
  LaunchWrites& writes() { return writes_; }
  Sweeps* sweeps() const { return sweeps_.get(); }  // Null unless that is a stencil's pass.
  PlannedLaunch* planned() const { return planned_.get(); }  // Null if it can have no plan.

  // In a convoy: how long it has had the threads, in all.
  void note_turn(Duration taken) { turns_ns_.fetch_add(taken.count(), std::memory_order_relaxed); }
  double turns_ns() const { return static_cast<double>(turns_ns_); }

  bool is_serial() const { return message_.serial; }
  // How many of the worker's threads take part, from the first.
  std::uint32_t threads() const { return kernel_ == nullptr ? 0 : threads_; }
  // Gives the launch up, unless it is serial already. The caller then replaces the workers, prints
  // "LOOP runs serially, on one thread: WHY", and runs it so. Not for a signal handler.
  void ask_for_serial(std::string why) {
    if (!is_serial()) give_up({Code::kNeedsSerial, std::move(why)});
  }
  // Likewise, but no worker can run it even serially. The iteration is the subject of the fault.
  void ask_for_caller(std::string why, std::string iteration = "") {
    report({.status = message_.job.is_rehearsal
                          ? Status{Code::kInitialises, std::move(why), Reason::kCannotRehearse}
                          : Status{.code = Code::kNeedsSerial,
                                   .message = std::move(why),
                                   .subject = std::move(iteration)},
            .needs_new_workers = true});
  }
  // An iteration has failed in a way that leaves it to a rehearsal to find the lowest that does.
  void ask_for_rehearsal() { report({.status = {Code::kInitialises}, .needs_new_workers = true}); }

  // Its part of the worker's memory.
  std::size_t share() const { return pager_.launch_share() / message_.members; }
  // How much its threads may hold at once, in blocks and in buffers of their own; and one of them.
  std::size_t all_working_bytes() const { return working_bytes() * threads_; }
  std::size_t working_bytes() const;
  // Whether a home's share of the array is too large to stay in its memory.
  bool is_on_disk(Slot slot) const;
  bool is_paging() const { return pager_.is_paging(); }
  // The block that its pass over the disk has reached, or 0. Of a convoy, the hindmost goes first.
  BlockNumber place() const {
    return pieces_ && pieces_->follows_sweep() ? pieces_->place() : exchange_.place();
  }

  // Calls another worker. `done` runs on the loop's thread; after a fault it doesn't, and the
  // launch is given up.
  template <class Message>
  void call(NodeId node, const Message& message,
            std::function<void(typename Message::Reply, Duration)> done) {
    send({net::request({node, host_.self.program}, message), kIsPure<Message>,
          [done = std::move(done)](Buffer bytes, Duration taken) {
            auto reply = net::parse<typename Message::Reply>(std::move(bytes));
            if (reply.ok()) done(std::move(*reply), taken);
            return reply.status();
          }});
  }

  void on_loop(std::function<void(LaunchLoop&)> task);

  // On the loop's thread.
  LaunchLoop& loop_side() { return loop_side_; }
  void begin();
  Peers& peers() { return peers_; }
  void accept(const StandIn& stand_in);
  void note_caller(NodeId node);
  void reply_to(Done<Outcome> done);

  // Iterations above this need not run.
  Index lowest_failure() const { return lowest_failure_.load(std::memory_order_relaxed); }
  bool has_failed() const { return lowest_failure() != std::numeric_limits<Index>::max(); }
  void note_failure(Index iteration);

  // An outcome that is not ok gives the launch up at once.
  void report(Outcome outcome);
  // Any iteration or call may now find this copy at hand.
  void note_copy(const workspace::BlockKey& key, std::size_t bytes);
  // The epoch moves on whenever the threads are given more to do. Each rests when it has nothing,
  // naming the epoch that it saw before it looked.
  void add_work();
  std::uint64_t work_epoch() const { return epoch_; }
  bool has_added_work() const { return epoch_ > 0; }
  void rest(std::uint64_t epoch, Outcome outcome);
  // Whether all its threads rest, and all that they sent has arrived.
  bool is_idle();
  // All that has been reported.
  Outcome outcome();
  // While it is busy: any failure, with what has been read and printed.
  Outcome failure_so_far();
  // What to tell the worker whose request arrived then.
  Load load_since(Time arrived) const;
  void give_up(Status status, std::optional<NodeId> suspect = {}) {
    report({.status = std::move(status), .suspect = suspect});
  }
  template <class T>
  Result<T> or_give_up(Result<T> result) {
    if (!result.ok()) give_up(result.status());
    return result;
  }
  // For one that the workspace's next launch replaces. Whoever starts that wakes the threads.
  void supersede(Status status);
  bool is_over() const { return over_.load(std::memory_order_relaxed); }
  Outcome why_over();

  // As GetProgress gives it.
  std::optional<double> progress() const {
    const auto* loop = std::get_if<Loop>(&message_.kind);
    if (loop == nullptr || loop->stencil || !pieces_) return std::nullopt;
    return pieces_->progress();
  }

 private:
  std::uint32_t choose_threads() const;
  void move_homes(const StandIn& stand_in);
  void send(Peers::Call call);
  void end(Outcome outcome);  // Needs the mutex.
  std::unique_ptr<Pieces> pieces_of(NodeId runner) const;

  Host& host_;
  const Time arrived_ = host_.loop.now();
  const std::shared_ptr<workspace::Workspace> workspace_;
  const StartLaunch message_;
  const placement::HomeTable& first_homes_ = workspace_->homes();
  std::optional<placement::HomeTable> lone_;  // For a loop that one worker runs.
  const detail::Kernel* kernel_;
  std::shared_ptr<const LoadedState> state_;
  std::unique_ptr<Pieces> pieces_;
  std::unique_ptr<Sweeps> sweeps_;
  std::shared_ptr<PlannedLaunch> planned_;
  workspace::Pager& pager_ = host_.cache.pager();
  const std::uint32_t threads_ = choose_threads();
  ReadLog read_log_{host_.self.node};
  LaunchBlocks blocks_{*this};
  LaunchWrites writes_{*this};
  Exchange exchange_{*this};
  std::atomic<Index> lowest_failure_ = std::numeric_limits<Index>::max();
  std::atomic<std::uint64_t> epoch_ = 0;
  std::atomic<std::int64_t> turns_ns_ = 0;
  std::atomic<bool> over_ = false;
  std::atomic<std::uint32_t> caller_count_ = 0;

  std::mutex mutex_;
  Outcome outcome_;
  std::uint64_t rested_epoch_ = 0;  // The latest that any thread has rested in,
  std::uint32_t resting_ = 0;       // and how many have.

  // The loop's thread owns the rest.
  std::optional<std::uint64_t> concluded_at_;  // The epoch.
  absl::flat_hash_set<NodeId> callers_;
  Peers peers_{*this};
  LaunchLoop loop_side_{Courier(*this), Reporter(*this)};
};

}  // namespace tarn::worker
