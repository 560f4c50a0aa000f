// Serves the node's archive of runs, and says where the node was when it was silent.
#pragma once

#include <deque>
#include <set>

#include "node/run_archive.hpp"

namespace tarn::node {

// It lives on the loop, for as long as the process.
class HistoryService {
 public:
  HistoryService(net::Transport& transport, os::Path folder);

  void client_closed(const net::Caller& client) { running_.erase(client.client); }
  // Fetches the records of the catalog's other holders, if this node is to become one of its nodes,
  // has become one or has lost its own. The holders include both ends of a move.
  void follow(NodeId self, const std::vector<NodeId>& catalog, std::vector<NodeId> holders);
  // From one of these. A peer that was down as that began, or has long given nothing, doesn't
  // count.
  bool is_fetching(const std::set<NodeId>& peers) const;

 private:
  void fetch_from(NodeId peer, int tries_left);
  void fetch_next(NodeId peer, const std::shared_ptr<std::vector<history::KeptRun>>& wanted);
  void store(const history::KeptRun& run, const Done<>& done);
  void keep(const net::Caller& caller, history::KeepRun message, const Done<>& done);
  // Off the loop and one at a time, so a slow disk holds one thread, and little memory.
  template <class Reply>
  void in_turn(std::function<Result<Reply>()> work, Done<Reply> done);
  void mark_if_running(history::KeptRun& run) const;
  void notice_stop();
  void watch_for_stops();

  net::Transport& transport_;
  Scheduler& loop_;
  bool lacks_runs_;
  std::vector<NodeId> holders_;   // In the last map.
  std::map<NodeId, Time> asked_;  // When each peer that has more to give was last asked for it.
  RunArchive archive_;
  std::deque<Task> turns_;
  std::map<std::uint64_t, std::pair<std::string, std::uint64_t>> running_;  // By client.
  history::AskAboutAbsence::Reply absence_{{loop_.now()}};
  Time expected_by_ = loop_.now();
};

}  // namespace tarn::node
