// Starts this program's workers, keeps them alive, and tells the table of nodes how they answer.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>

#include "caller/loops/demand.hpp"
#include "caller/loops/recovery.hpp"
#include "node/worker_protocol.hpp"
#include "worker/outcome.hpp"

namespace tarn::loops {

// The very processes that hold a workspace.
struct Incarnations {
  ProgramId program{};
  std::map<NodeId, std::uint64_t> starts;
};

// Any thread but the loop's may call it.
class Workers {
 public:
  // Unless `own_executable`, the nodes' stock worker serves.
  Workers(Connection& connection, MonitoredCalls& calls, Recovery& recovery, bool own_executable);

  // While it says that the program is idle, the nodes may end its workers.
  DemandMeter& meter() { return meter_; }

  // Starts the workers that aren't running, and adds them all to `incarnations`.
  worker::Outcome enrol(const std::set<NodeId>& nodes, Incarnations& incarnations);
  // For a node that has said that it has no worker. False if it still has none in that set.
  bool restart(NodeId node, const Incarnations& set);
  // When a worker or its node was last found to be gone, and the time before that.
  std::array<Time, 2> last_losses() const { return {last_loss_, loss_before_}; }
  // Whether the latest start failed because most of the catalog's nodes did not answer.
  bool awaits_catalog() const { return awaits_catalog_; }
  // Whether none has been started again since, which would have lost its state.
  bool are_still(const Incarnations& incarnations) const;
  // The address of the present set of workers. It changes with each stop().
  ProgramId id() const;
  // Whether stop() has ended them.
  bool were_stopped(const Incarnations& incarnations) const;
  // The fault of a workspace whose workers are not still the same.
  Status loss_of(const Incarnations& incarnations) const;

  // For work that needs no workers. Without any, the program hears only if it asks.
  Status check_cancelled();
  // Asks the nodes even while its workers run.
  Status check_cancelled_now();

  // Learns from a failed call.
  void note_fault(const Status& status, NodeId node);
  // Passes over the node, and any that fell silent with it, until they answer again.
  worker::Outcome give_up(const MonitoredCalls::Overdue& overdue);
  // A launch has spilled, or failed to, so the next may need the disks as well.
  void note_spill() { has_spilled_ = true; }
  // If one has since the last call, it passes over the few nodes whose disks are full. Finding them
  // by launches would cost a replay for each.
  void avoid_full_disks();
  // Ends all the workers, so that the next launch starts afresh.
  void stop();

  void set_activity(node::Activity activity);
  // Only on the loop. Gives how far the slowest of a few workers is through its part of the running
  // loop, from 0 to 1, if any of them can tell.
  void ask_progress(std::function<void(std::optional<double>)> done);

 private:
  // Of a node that could not start a worker.
  struct Trial {
    Time due{};
    Duration pause{};
  };

  worker::Outcome start(const std::vector<NodeId>& nodes);
  // These two need the mutex.
  void note_loss(NodeId node);
  void note_lost_worker(NodeId node);
  void note_failed_start(NodeId node);
  Status read_executable();
  Status ask_if_cancelled();
  void note_if_cancelled(const Status& status);
  void keep_alive();
  void hear(NodeId node, const node::KeepWorker::Reply& reply);
  void set_useless(NodeId node, bool useless);
  void probe_suspects();
  void probe_unable();
  void try_to_start(NodeId node, node::StartWorker message);
  void probe_full_disks();

  Connection& connection_;
  MonitoredCalls& calls_;
  Recovery& recovery_;
  const bool own_executable_;
  DemandMeter meter_{connection_.loop(), connection_.program_class()};
  std::atomic<bool> has_spilled_ = false;
  std::atomic<bool> awaits_catalog_ = false;
  std::atomic<Time> last_loss_ = Time{} - std::chrono::years(1);
  std::atomic<Time> loss_before_ = Time{} - std::chrono::years(2);

  std::mutex starting_;  // Held while workers start.
  // Once a worker has been asked for, these change only under both mutexes.
  node::StartWorker message_;
  Buffer executable_;

  mutable std::mutex mutex_;
  ProgramId program_{};
  std::map<NodeId, std::uint64_t> running_;  // With the number of its start.
  std::set<NodeId> idle_;                    // Were left so, and may have ended.
  std::set<NodeId> lost_;  // Their loss has been noted, and no worker there has answered since.
  std::map<NodeId, Trial> trials_;
  std::uint64_t starts_ = 0;
  node::Activity activity_;
  Status cancellation_;  // It is for good.
};

}  // namespace tarn::loops
