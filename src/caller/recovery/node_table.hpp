// What a program knows against each node. Work goes only to those that are not suspect.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/scheduler.hpp"

namespace tarn::recovery {

class NodeTable {
 public:
  // With each one's machine.
  void set_members(std::map<NodeId, std::string> members) { members_ = std::move(members); }

  // A node is suspect from either of the first two until the third.
  void note_silence(NodeId node, Time now);
  void note_failed_call(NodeId node, Time now);
  void note_answer(NodeId node) { states_[node].probe_from.reset(); }
  // Instead, if it is the same worker that answers, which so had never failed.
  void note_false_alarm(NodeId node);
  // It has been given up by the rule of hold_ups.hpp, and is suspect as after a failed call.
  void note_hold_up(NodeId node, Duration waited, Time now);
  // And from a failure to start the program's worker until it has started one.
  void set_unable(NodeId node, bool unable) { states_[node].is_unable = unable; }
  // What it says of the program's worker. The first returns whether that is news.
  bool set_useless(NodeId node, bool useless);
  void note_pause(NodeId node) { states_[node].was_paused = true; }
  // They are suspect for a while, unless they are half of all: the rest couldn't do their work.
  void note_full_disks(const std::set<NodeId>& nodes, Time now);
  // That ends at once for such a disk.
  void note_room(NodeId node);

  bool is_suspect(NodeId node, Time now) const;
  // How long it had held others up, if it has been given up for that since then.
  std::optional<Duration> hold_up_since(NodeId node, Time since) const;
  std::vector<NodeId> useless() const;
  std::vector<NodeId> unable() const;
  // The unanswering nodes that it is time to ask whether they are back.
  std::vector<NodeId> to_probe(Time now) const;
  // Those that are passed over and have said that their disks are full.
  std::vector<NodeId> with_full_disks(Time now) const;

 private:
  friend class Machine;

  enum class Disk : std::uint8_t { kUnknown, kFull, kFreed };
  struct State {
    std::optional<Time> probe_from;  // Set while it doesn't answer.
    Time passed_over_until = Time::min();
    Time held_up_until = Time::min();
    Duration held_up_for{};
    Disk disk = Disk::kUnknown;
    bool is_unable = false;
    bool is_useless = false;
    bool was_paused = false;  // Since that last explained a silence.
  };

  bool are_all_suspect(Time now) const;
  bool take_pause(NodeId node);
  bool take_freed_disk(NodeId node);
  void pass_over(const std::set<NodeId>& nodes, Time now);
  void stop_passing_over();
  void keep_unable_only(const std::set<NodeId>& nodes);
  std::size_t most_passed_over() const;
  bool have_few_disks(const std::set<NodeId>& nodes) const;

  std::map<NodeId, std::string> members_;
  std::map<NodeId, State> states_;
  std::uint64_t false_alarms_ = 0;
};

}  // namespace tarn::recovery
