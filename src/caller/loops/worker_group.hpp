// The caller's side of one workspace: its workers, and one try at each thing that is asked of them.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <set>

#include "caller/loops/operation.hpp"
#include "caller/loops/program.hpp"
#include "worker/read_boxes.hpp"

namespace tarn::loops {

// After an outcome that is not ok, or has a failure, the workspace is of no further use. save() may
// be called while another thread uses the rest.
class WorkerGroup {
 public:
  // Picks a home for each group of the snapshot. `leaders` are all the groups', by number.
  WorkerGroup(Program& program, const Arrays::Census& arrays, const store::Snapshot& snapshot,
              const std::vector<NodeId>& leaders, Duration least_patience);
  WorkerGroup(const WorkerGroup&) = delete;
  ~WorkerGroup();

  // Returns once the workers have freed the workspace, or one has failed. The destructor only asks
  // them to.
  void close();

  // Above every launch so far.
  std::uint32_t next_launch() const { return launches_; }

  // Whether a new worker group would spread the groups better.
  bool is_short_of(const std::vector<NodeId>& leaders) const;
  // How long the operations took that would have to be replayed if this workspace were lost.
  void set_stake(Duration stake) { stake_ = stake; }
  Duration patience() const;

  worker::Outcome run(const Operation& operation, std::uint32_t step);

  // Gives each box's elements, packed, to `take`, on the loop's thread and in any order.
  using Boxes = std::vector<worker::BlockBox>;
  using TakeBox = std::function<void(const worker::BlockBox&, Bytes)>;
  worker::Outcome read(Slot slot, const Boxes& boxes, const TakeBox& take);

  // Has the homes of `groups` upload their writes, and gathers their replies.
  worker::Outcome save(worker::SaveStep request, const std::set<GroupId>& groups,
                       worker::SaveStep::Reply& gathered);

 private:
  worker::Outcome run_job(const Operation& operation, std::uint32_t step, bool serial,
                          bool in_segments = false);
  worker::Outcome run_in_turn(const Operation& operation, std::uint32_t step, bool serial,
                              bool in_segments);
  bool may_divide(const Operation& operation) const;
  worker::Outcome run_in_segments(const Operation& operation, std::uint32_t step);
  NodeId node_for(GroupId group) const;
  NodeId runner_for(const Operation::Call& call, std::size_t packed_size) const;
  // Starts the workers that aren't running.
  worker::Outcome enrol(const std::set<NodeId>& nodes);
  std::vector<std::pair<NodeId, worker::ReadBoxes>> address_reads(
      const workspace::OpenArray& array, std::span<const worker::BlockBox> boxes) const;
  worker::Outcome launch(decltype(worker::StartLaunch::kind) kind, const std::set<NodeId>& runners,
                         const worker::Job& job, std::uint32_t step, bool serial = false);
  worker::Outcome compare_files(const ambient::UsedFiles& used);
  worker::Outcome call_once(worker::StartLaunch message, NodeId runner);
  worker::Outcome see_through(worker::StartLaunch message);
  bool is_suspicious(const std::optional<worker::Overrun>& overrun, const worker::Job& job,
                     Time began) const;
  worker::AskAbout::Reply ask_about(NodeId node, Duration lately,
                                    const worker::StartLaunch& message);
  void find_stand_in(NodeId silent, worker::StartLaunch& message);
  void note_writes(const worker::Outcome& outcome);
  worker::Outcome write(const Operation::Writes& writes, std::uint32_t step);
  // To the latest launch, which has been `sent` that many messages.
  void deliver(KeptWrites::Batch writes, std::uint64_t& sent, worker::Outcome& outcome);
  worker::Outcome add(const Operation::Sums& sums, std::uint32_t step);
  // Stops at the first fault, its own or one that `take` adds to the outcome. What `terms` lacks
  // is filled in.
  template <class Reply>
  worker::Outcome call_each(std::vector<net::Request> requests,
                            std::function<void(std::size_t, Reply, worker::Outcome&)> take,
                            MonitoredCalls::Terms terms = {});
  Duration grace(NodeId node, Time began) const;
  Incarnations incarnations() const;

  Program& program_;
  const Time chosen_;  // When its homes were.
  const std::shared_ptr<const catalog::ClusterMap> map_;
  std::vector<NodeId> nodes_by_group_;  // Changed under the mutex, as stand-ins are named.
  workspace::Snapshot snapshot_;
  const Slot slots_;
  const std::uint64_t most_blocks_;
  const Duration least_patience_;
  const Time made_ = program_.connection->loop().now();
  bool has_failed_ = false;  // In a launch, whose bodies may still be running.
  std::atomic<Duration> stake_{};
  std::atomic<std::uint32_t> launches_ = 0;
  placement::Holders holders_;
  std::set<ArrayId> written_;  // By the last launch.
  std::set<NodeId> needed_;    // Homes that have been written to, and stand-ins.
  std::vector<worker::StandIn> stand_ins_;

  mutable std::mutex mutex_;
  Incarnations incarnations_;
};

}  // namespace tarn::loops
