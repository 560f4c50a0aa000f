// One round of a snapshot: an observation of each group, made after the round began.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "store/blocks/protocol.hpp"
#include "store/client/cluster.hpp"

namespace tarn::store {

using Observations = std::vector<blocks::Observation>;

class Observer {
 public:
  explicit Observer(Cluster& cluster) : cluster_(cluster) {}

  // Both give the replies to `requests`, which are in order of group and have the same `own`. Each
  // has all its `lengths`.
  // This asks each group's leader, which asks its followers whether it still leads.
  void ask_leaders(const std::vector<blocks::Observe>& requests, Done<Observations> done) {
    cluster_.call_all(requests, std::move(done));
  }
  // This sends one message to each node, and counts majorities itself. Groups that have none are
  // then asked as above. It may observe any of the arrays in any of the groups. Polls of the same
  // arrays share their messages, if they begin together or while another is under way.
  void poll(std::vector<blocks::Observe> requests, Done<Observations> done);

 private:
  struct Round;
  struct Asker {
    std::vector<blocks::Observe> requests;
    Done<Observations> done;  // Empty once it has left the round.
  };
  using Subject = std::pair<blocks::HandleLengths, std::vector<CallId>>;  // Its arrays, and `own`.

  void begin(const Subject& subject);
  std::set<NodeId> nodes_for(const std::vector<GroupId>& groups);
  void count(Round& round, NodeId node, blocks::Standing standing);
  void answer(Round& round, bool is_last_chance);
  void ask_the_rest(const Round& round, Asker asker);

  Cluster& cluster_;
  std::map<Subject, std::vector<Asker>> gathering_;
  std::multiset<Subject> under_way_;
};

}  // namespace tarn::store
