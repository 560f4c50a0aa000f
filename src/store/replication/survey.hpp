// How a restarted replica finds out what it may have promised before it crashed.
#pragma once

#include <map>
#include <set>

#include "store/replication/messages.hpp"

namespace tarn::replication {

class Survey {
 public:
  struct Verdict {
    Term term = 0;               // The replica has helped elect no leader in a later term,
    Position floor;              // and has helped commit no entry that a log ending here lacks.
    std::optional<NodeId> best;  // The first voter with the most up-to-date log.
    bool after_loss = false;     // Only the operator's word makes the reports enough.
    bool is_of_all = false;      // Most voters are recovering, and all have their logs whole.
  };

  Survey() = default;
  explicit Survey(bool is_of_backups)
      : is_vouched_for_(is_of_backups), is_of_backups_(is_of_backups) {}

  // Takes a report that was made after the replica started. Its own is one of them.
  void record(NodeId from, Term term, Report report);
  // Adds a node to ask, which this replica's out-of-date membership may not name.
  void include(NodeId node) { others_.insert(node); }
  // The operator's word that no intact voter was rolled back.
  void vouch() { is_vouched_for_ = true; }
  // The operator's word that the best of all reports will do, however many are damaged.
  void accept_loss() { accepts_loss_ = true; }

  // That word then holds only for a best log with these voters, who are asked too. With none, it
  // holds for any.
  void expect_voters(std::vector<NodeId> voters);

  bool accepts_loss() const { return accepts_loss_; }
  // Whether it is the replica's first since its store was adopted.
  bool is_of_backups() const { return is_of_backups_; }

  // Call it at each tick.
  void age_reports();

  // Null if there is none.
  const Report* report_of(NodeId node) const;
  const Membership& members() const { return best_report().members; }
  std::set<NodeId> nodes_to_ask() const;
  // The voters that have not reported lately or, if all have, those that are damaged.
  std::vector<NodeId> waiting_for() const;
  // The adopted voters that lack a committed entry, if most do. Backups of one moment never do, so
  // other groups may have gone back further than this one.
  std::vector<NodeId> older_backups() const;

  // Whether every voter has just reported, and none has caught up.
  bool are_all_waiting() const;
  // Whether vouch() would give a verdict.
  bool would_vouching_suffice() const { return best_of_all_suffices(true); }

  // Empty for as long as all the sources could be stale.
  std::optional<Verdict> verdict() const;

 private:
  struct Answer {
    Term term = 0;
    Report report;
    int ticks = 0;  // An old report is still true, but its sender may be gone.
  };

  bool heard_from(NodeId node) const { return answers_.contains(node); }
  const Report& best_report() const;
  bool at_least(NodeId node, Condition condition) const;
  std::optional<Position> trusted_floor() const;
  bool all_have_reported() const;
  bool best_of_all_suffices(bool is_vouched_for) const;

  std::map<NodeId, Answer> answers_;
  std::set<NodeId> others_;
  std::vector<NodeId> expected_voters_;
  bool accepts_loss_ = false;
  bool is_vouched_for_ = false;
  bool is_of_backups_ = false;
};

}  // namespace tarn::replication
