// One launch on one worker: the parts that its threads share, and its dealings with other workers.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <memory>

#include "worker/failed_check.hpp"
#include "worker/launch/courier.hpp"
#include "worker/launch/exchange.hpp"
#include "worker/launch/handing.hpp"
#include "worker/launch/launch_blocks.hpp"
#include "worker/launch/launch_writes.hpp"
#include "worker/launch/peers.hpp"
#include "worker/launch/pieces.hpp"
#include "worker/launch/read_log.hpp"
#include "worker/launch/reporter.hpp"
#include "worker/launch/resumption.hpp"
#include "worker/launch/shared_sweep.hpp"
#include "worker/launch/state.hpp"
#include "worker/launch/sweeps.hpp"

namespace tarn::worker {

class PlannedLaunch;

// The parts of a launch that only the loop's thread may use.
struct LaunchLoop {
  Courier courier;
  Reporter reporter;
};

// Any thread may call it, except where a member says otherwise.
class Launch final : public LaunchState, public std::enable_shared_from_this<Launch> {
 public:
  Launch(Host& host, std::shared_ptr<workspace::Workspace> workspace, StartLaunch message,
         const detail::Kernel* kernel);

  Pieces* pieces() const { return pieces_.get(); }  // Null unless it is a loop.
  Exchange& exchange() { return exchange_; }
  ReadLog& read_log() { return read_log_; }
  LaunchBlocks& blocks() { return blocks_; }
  const LaunchBlocks& blocks() const { return blocks_; }
  LaunchWrites& writes() { return writes_; }
  Handing& handing() { return handing_; }
  SharedSweep& shared_sweep() { return *shared_sweep_; }
  Resumption& resumption() { return resumption_; }
  Sweeps* sweeps() const { return sweeps_.get(); }  // Null unless that is a stencil's pass.
  PlannedLaunch* planned() const { return planned_.get(); }  // Null if it can have no plan.

  // In a convoy: how long it has had the threads, in all.
  void note_turn(Duration taken) { turns_ns_.fetch_add(taken.count(), std::memory_order_relaxed); }
  double turns_ns() const { return static_cast<double>(turns_ns_); }

  // The block that its pass over the disk has reached, or 0. Of a convoy, the hindmost goes first.
  BlockNumber place() const {
    return pieces_ && pieces_->follows_sweep() ? pieces_->place() : exchange_.place();
  }

  // Calls another worker. `done` runs on the loop's thread; after a fault it doesn't, and the
  // launch is given up.
  template <class Message>
  void call(NodeId node, const Message& message,
            std::function<void(typename Message::Reply, Duration)> done) {
    send({net::request({node, host().self.program}, message), kIsPure<Message>,
          [is_answer = check_for(message), done = std::move(done)](Buffer bytes, Duration taken) {
            auto reply = net::parse<typename Message::Reply>(std::move(bytes));
            if (reply.ok() && !is_answer(*reply)) return reply_of_wrong_size();
            if (reply.ok()) done(std::move(*reply), taken);
            return reply.status();
          }});
  }

  void on_loop(std::function<void(LaunchLoop&)> task);

  // On the loop's thread.
  LaunchLoop& loop_side() { return loop_side_; }
  void add_sibling(Launch& earlier);  // Of its convoy, before it begins.
  void begin();
  Peers& peers() { return peers_; }
  void note_caller(NodeId node);
  void reply_to(Done<Outcome> done);

  // Whether all its threads rest, and all that they sent has arrived.
  bool is_idle() {
    return do_all_rest() && !handing_.has_any_to_pass_on() && !exchange_.has_unarrived() &&
           !exchange_.awaits_round();
  }
  // All that has been reported.
  Outcome outcome();
  // While it is busy: any failure, with what has been read and printed.
  Outcome failure_so_far();
  // What to tell the worker whose request arrived then.
  Load load_since(Time arrived) const;
  // As GetProgress gives it.
  std::optional<double> progress() const;

 private:
  template <class Message>
  auto check_for(const Message& request) const {
    using Reply = typename Message::Reply;
    if constexpr (requires(Reply reply) { answers(reply, request, workspace()); }) {
      return [this, request](const Reply& reply) { return answers(reply, request, workspace()); };
    } else {
      return [](const Reply&) { return true; };
    }
  }
  void on_rest() override;
  void on_end() override;
  void send(Peers::Call call);

  std::unique_ptr<Pieces> pieces_;
  std::unique_ptr<Sweeps> sweeps_;
  std::shared_ptr<PlannedLaunch> planned_;
  ReadLog read_log_;
  std::shared_ptr<SharedSweep> shared_sweep_ = std::make_shared<SharedSweep>();
  Handing handing_{*this};
  LaunchBlocks blocks_{*this};
  LaunchWrites writes_{*this};
  Exchange exchange_{*this};
  Resumption resumption_{*this};
  std::atomic<std::int64_t> turns_ns_ = 0;
  std::atomic<std::uint32_t> caller_count_ = 0;

  // The loop's thread owns the rest.
  std::optional<std::uint64_t> concluded_at_;  // The mark.
  absl::flat_hash_set<NodeId> callers_;
  Peers peers_{*this};
  LaunchLoop loop_side_{Courier(*this), Reporter(*this)};
};

}  // namespace tarn::worker
