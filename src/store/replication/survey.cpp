#include "store/replication/survey.hpp"

#include "store/replication/membership.hpp"

namespace tarn::replication {
namespace {

constexpr int kSilentTicks = 8;

}  // namespace

void Survey::record(NodeId from, Term term, Report report) {
  answers_[from] = {term, std::move(report)};
}

void Survey::expect_voters(std::vector<NodeId> voters) {
  for (const NodeId voter : voters) include(voter);
  expected_voters_ = std::move(voters);
}

void Survey::age_reports() {
  for (auto& [node, answer] : answers_) answer.ticks = std::min(answer.ticks + 1, kSilentTicks);
}

const Report* Survey::report_of(NodeId node) const {
  return heard_from(node) ? &answers_.at(node).report : nullptr;
}

const Report& Survey::best_report() const {
  TARN_CHECK(!answers_.empty());
  const auto merit = [](const auto& item) {
    const Report& report = item.second.report;
    return std::pair(report.last, !report.members.voters.empty());
  };
  return std::ranges::max_element(answers_, {}, merit)->second.report;
}

bool Survey::at_least(NodeId node, Condition condition) const {
  const auto found = answers_.find(node);
  return found != answers_.end() && found->second.report.condition >= condition;
}

std::set<NodeId> Survey::nodes_to_ask() const {
  const std::vector<NodeId>& voters = best_report().members.voters;
  std::set<NodeId> nodes = others_;
  nodes.insert(voters.begin(), voters.end());
  // A report that is out of date must not hold up the verdict for ever.
  for (const auto& [node, answer] : answers_) nodes.insert(node);
  return nodes;
}

std::vector<NodeId> Survey::waiting_for() const {
  std::vector<NodeId> silent;
  std::vector<NodeId> damaged;
  for (const NodeId voter : best_report().members.voters) {
    if (!heard_from(voter) || answers_.at(voter).ticks == kSilentTicks) silent.push_back(voter);
    if (!at_least(voter, Condition::kIntact)) damaged.push_back(voter);
  }
  return silent.empty() ? damaged : silent;
}

std::vector<NodeId> Survey::older_backups() const {
  if (!is_of_backups_) return {};
  const Report& best = best_report();
  const auto is_older = [&](NodeId voter) {
    return at_least(voter, Condition::kCopied) && report_of(voter)->last < best.log.commit;
  };
  std::vector<NodeId> older;
  if (most_voters(best.members, is_older))
    std::ranges::copy_if(best.members.voters, std::back_inserter(older), is_older);
  return older;
}

// Any majority of trusted voters will do. The lowest is taken, as the others may never return.
std::optional<Position> Survey::trusted_floor() const {
  const Membership& members = best_report().members;
  std::vector<Position> ends;
  for (const NodeId voter : members.voters) {
    if (at_least(voter, Condition::kTrusted)) ends.push_back(answers_.at(voter).report.last);
  }
  std::ranges::sort(ends);
  for (const Position end : ends) {
    const auto within = [&](NodeId voter) {
      return at_least(voter, Condition::kTrusted) && answers_.at(voter).report.last <= end;
    };
    if (most_voters(members, within)) return end;
  }
  return std::nullopt;
}

bool Survey::all_have_reported() const {
  const std::vector<NodeId>& voters = members().voters;
  return !voters.empty() &&
         std::ranges::all_of(voters, [this](NodeId voter) { return heard_from(voter); });
}

bool Survey::are_all_waiting() const {
  return all_have_reported() && std::ranges::all_of(members().voters, [this](NodeId voter) {
           return answers_.at(voter).ticks <= 1 && !at_least(voter, Condition::kTrusted);
         });
}

bool Survey::best_of_all_suffices(bool is_vouched_for) const {
  if (!all_have_reported() || !older_backups().empty()) return false;
  const Report& best = best_report();
  const Membership& members = best.members;
  // A damaged voter may have made a majority with one that has since been rolled back.
  const auto has_forgotten = [&](NodeId voter) { return !at_least(voter, Condition::kIntact); };
  const bool every_majority_remembers = is_vouched_for
                                            ? !most_old_or_new_voters(members, has_forgotten)
                                            : count_voters(members, has_forgotten) == 0;
  // A voter that left gave up its log by no fault, so another's may be rolled back too. If its log
  // went further than the best, the group has moved on to members that none of these know of.
  const bool group_has_moved = count_voters(members, [&](NodeId voter) {
                                 return answers_.at(voter).report.dropped > best.last;
                               }) > 0;
  return every_majority_remembers && !group_has_moved;
}

std::optional<Survey::Verdict> Survey::verdict() const {
  const std::optional<Position> floor = trusted_floor();
  const bool after_loss = !floor && !best_of_all_suffices(is_vouched_for_);
  const bool is_expected = expected_voters_.empty() || members().voters == expected_voters_;
  if (after_loss && !(accepts_loss_ && is_expected && all_have_reported())) return std::nullopt;
  const Report& best = best_report();
  Verdict verdict{.floor = floor.value_or(best.last), .after_loss = after_loss};
  verdict.is_of_all = !floor && best_of_all_suffices(false);
  // A copy that was not adopted has nobody's word, so it could never lead the others to its end.
  if (is_of_backups_ && !floor && !after_loss) {
    verdict.floor = {};
    for (const auto& [node, answer] : answers_)
      if (at_least(node, Condition::kIntact))
        verdict.floor = std::max(verdict.floor, answer.report.last);
  }
  // After a loss is accepted, the new log must soon pass every tombstone, which is kept for good.
  for (const auto& [node, answer] : answers_) {
    verdict.term = std::max({verdict.term, answer.term, answer.report.dropped.term});
  }
  // A leader that slept through the loss must not be followed, as it would begin no epoch.
  if (after_loss) ++verdict.term;
  const auto holder = std::ranges::find_if(best.members.voters, [&](NodeId voter) {
    return heard_from(voter) && answers_.at(voter).report.last == best.last;
  });
  if (holder != best.members.voters.end()) verdict.best = *holder;
  return verdict;
}

}  // namespace tarn::replication
