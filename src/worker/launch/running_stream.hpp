// One worker's part of a stream: planned loops that follow each other with no barrier.
//
// A planned loop writes only at home, and reads only its supply. So a worker may go on to the next
// once it has run its own pieces, and has answered all who read its blocks in this one. Workers ask
// for halos many loops ahead, so each halo leaves as soon as its loop begins at its home.
#pragma once

#include "worker/launch/launch.hpp"
#include "worker/plans/planned_launch.hpp"

namespace tarn::worker {

using Patterns = std::map<std::uint32_t, std::shared_ptr<Pattern>>;

// It lives on the loop's thread.
class RunningStream : public std::enable_shared_from_this<RunningStream> {
 public:
  // Makes that the workspace's launch, has it `begin`, and starts its threads.
  using Start = std::function<void(StartLaunch, const detail::Kernel&,
                                   absl::FunctionRef<void(const std::shared_ptr<Launch>&)> begin)>;

  RunningStream(Host& host, StartLaunch message, Start start);

  void begin(const Patterns& patterns);
  // Once it has ended here.
  void reply_to(Done<Outcome> done);
  void give_up(Outcome outcome);

  bool covers(LaunchRef ref) const { return ref.number - first_ < stream_.members.size(); }
  void note_served(LaunchRef ref, NodeId asker, bool had_parts);
  bool has_heard_since(NodeId node, Time time) const;

 private:
  void begin_next();
  void ask_ahead();
  void ask(std::size_t member, NodeId node, decltype(FetchHalos::parts) parts);
  void release_homes(std::size_t member);
  void end_member(const Outcome& outcome);
  void review();
  void end();

  Host& host_;
  Stream stream_;
  StartLaunch common_;
  const std::uint32_t first_ = common_.turn.launch;
  const Start start_;
  std::vector<std::shared_ptr<const Pattern>> patterns_;  // By member.

  std::size_t begun_ = 0;
  std::shared_ptr<Launch> launch_;  // The latest.
  Time began_ = host_.loop.now();
  bool has_run_ = false;
  absl::flat_hash_set<std::pair<NodeId, bool>> served_;

  std::size_t asked_ = 0;  // For how many members' halos.
  std::size_t unanswered_ = 0;
  std::map<std::size_t, std::vector<std::pair<NodeId, FetchHalos::Reply>>> early_halos_;
  absl::flat_hash_map<NodeId, Time> heard_at_;

  bool has_ended_ = false;
  Outcome outcome_;
  std::vector<Done<Outcome>> askers_;
};

}  // namespace tarn::worker
