#include "store/client/committer.hpp"

#include <set>

#include "store/blocks/receipts.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/client/call_text.hpp"
#include "store/client/claims.hpp"
#include "store/client/removals.hpp"
#include "store/client/staging.hpp"

namespace tarn::store {
namespace {

// How long a commit outwaits what is in its way, if it holds locks or follows its own commits. Any
// other gives way at the first refusal, so that two which block each other don't both wait.
constexpr Duration kInsistence = std::chrono::seconds(3);
// A commit that a lock stops in one group may be in the holder's way in another. The holder wins.
constexpr Duration kInsistenceWithLocks = 2 * kInsistence;
// A commit that takes longer may have outlasted the loss of a group's disks, and its recovery.
constexpr Duration kQuickCommit = std::chrono::seconds(1);
constexpr Duration kForgetAfter = std::chrono::milliseconds(100);

// Whether the recording group has logged this fault, so that no copy of the request can commit.
bool is_final_refusal(Code code) {
  return code == Code::kConflict || code == Code::kNotFound || code == Code::kExists ||
         code == Code::kRuledOut || code == Code::kInvalid || code == Code::kLimit;
}

std::set<GroupId> groups_of(const Commit& commit) {
  std::set<GroupId> groups;
  for (const auto& [group, staged] : commit.staged) groups.insert(group);
  for (const auto& [group, index] : commit.reads.since) groups.insert(group);
  return groups;
}

void add_arrays_shown(Commit& commit) {
  for (const auto& [array, blocks] : commit.reads.blocks) commit.arrays.insert(array);
  for (const auto& [group, staged] : commit.staged)
    for (const blocks::ArrayWrites& writes : staged.writes) commit.arrays.insert(writes.array);
}

RangeSet groups_written(const Commit& commit) {
  RangeSet groups;
  for (const auto& [group, staged] : commit.staged) {
    if (!staged.writes.empty() || staged.logged_batches > 0) groups.add(number(group));
  }
  return groups;
}

// Batches that are in the log may write any of the arrays.
blocks::HandleLengths lengths_for(const Staged& staged, const blocks::HandleLengths& all) {
  if (staged.logged_batches > 0) return all;
  blocks::HandleLengths lengths;
  for (const blocks::ArrayWrites& writes : staged.writes) {
    if (const auto found = all.find(writes.array); found != all.end()) lengths.insert(*found);
  }
  return lengths;
}

}  // namespace

struct Committer::Attempt {
  Transaction transaction;
  std::set<GroupId> groups;  // Those that it reads or writes.
  Duration busy_for{};
  Done<> done;
  catalog::NamedStep step;
  Time began{};
  Dispersal dispersal;

  const CallId& id() const { return transaction.id; }
  GroupId home() const { return transaction.id.group; }
  bool is_in_ledger() const { return home() == kCatalogGroup; }

  std::vector<GroupId> others() const {
    std::vector<GroupId> others(groups.begin(), groups.end());
    std::erase(others, home());
    return others;
  }

  // What is to be settled if its outcome is unknown.
  std::string text() const {
    if (dispersal.groups.contains(number(kCatalogGroup))) return text_of(id(), dispersal);
    return others().empty() || dispersal.groups.empty() ? text_of(id()) : text_of(id(), dispersal);
  }
};

Transaction Committer::begin(GroupId home, std::string name) {
  const bool is_in_ledger =
      !name.empty() && !catalog::is_token_under(blocks::kExtensionsPrefix, name);
  const CallId id = sessions_.open(is_in_ledger ? kCatalogGroup : home);
  return {id, std::move(name), leases_.hold_transaction(id, [this, id] { sessions_.close(id); })};
}

blocks::Part Committer::take_part(Commit& commit, GroupId group) const {
  const CallId& id = commit.transaction.id;
  Staged& staged = commit.staged[group];
  blocks::HandleLengths lengths = lengths_for(staged, commit.lengths);
  return {.transaction = id,
          .oldest = sessions_.oldest(id),
          .reads = claim_in(commit.reads, group),
          .writes = std::move(staged.writes),
          .logged_batches = staged.logged_batches,
          .locks = commit.locks,
          .extension = {commit.extends},
          .handles = {std::move(lengths)},
          .used = {commit.arrays}};
}

void Committer::commit(Commit commit, Done<> done) {
  const std::string& name = commit.transaction.name;
  if (const Status status = name.empty() ? Status{} : check_call_name(name); !status.ok()) {
    return cluster_.give(std::move(done), status);
  }
  commit.step.name = name;
  commit.reads = coarsened(commit.reads);
  add_arrays_shown(commit);
  done = after_removals(cluster_, {commit.arrays.begin(), commit.arrays.end()}, std::move(done));
  Duration busy_for{};
  if (!commit.reads.own.empty()) busy_for = kInsistence;
  if (commit.locks) busy_for = kInsistenceWithLocks;
  const auto attempt =
      std::make_shared<Attempt>(Attempt{commit.transaction,
                                        groups_of(commit),
                                        busy_for,
                                        std::move(done),
                                        commit.step,
                                        cluster_.scheduler().now(),
                                        {cluster_.map().version, groups_written(commit)}});
  if (commit.extends != ArrayId{}) attempt->dispersal.groups.add(number(kCatalogGroup));
  if (attempt->others().empty() && !attempt->is_in_ledger())
    return commit_alone(attempt, take_part(commit, attempt->home()));

  std::vector<blocks::Prepare> requests;
  requests.reserve(attempt->groups.size());
  for (const GroupId group : attempt->groups) requests.push_back({group, take_part(commit, group)});
  if (!attempt->is_in_ledger()) return prepare(attempt, requests);
  cluster_.call(catalog::AskStep{name, true}, [this, attempt, requests = std::move(requests)](
                                                  const Result<catalog::AskStep::Reply>& reply) {
    if (reply.ok() && !reply->is_saved) return prepare(attempt, requests);
    conclude(attempt,
             reply.ok() ? Status{Code::kExists,
                                 "a step of this name was saved before. Nothing was written now"}
                        : reply.status(),
             false);
  });
}

void Committer::prepare(const AttemptPtr& attempt, const std::vector<blocks::Prepare>& requests) {
  if (requests.empty()) return decide_step(attempt);
  cluster_.call_all(requests, attempt->busy_for,
                    [this, attempt](const Result<std::vector<Nothing>>& prepared) {
                      if (prepared.ok())
                        return attempt->is_in_ledger() ? decide_step(attempt) : decide(attempt);
                      if (prepared.code() == Code::kExpired) sessions_.keep_record(attempt->id());
                      Status refusal = prepared.status();
                      if (refusal.code == Code::kGaveWay) refusal.code = Code::kBusy;
                      conclude(attempt, refusal, false);
                    });
}

void Committer::decide_step(const AttemptPtr& attempt) {
  const catalog::Change request{attempt->id(), sessions_.oldest(attempt->id()),
                                catalog::SaveStep{attempt->step}, calls_.author_of(attempt->id())};
  cluster_.call(request, [this, attempt](const Result<catalog::Outcome>& outcome) {
    outcome.ok() ? conclude(attempt, outcome->status, true)
                 : decide_abort(attempt, outcome.status());
  });
}

void Committer::commit_alone(const AttemptPtr& attempt, blocks::Part part) {
  const blocks::CommitAlone request{attempt->home(), std::move(part), attempt->transaction.name,
                                    attempt->step.arrays};
  cluster_.call(request, attempt->busy_for, [this, attempt](const Result<Nothing>& reply) {
    if (reply.ok() || is_final_refusal(reply.code()))
      return conclude(attempt, reply.status(), true);
    decide_abort(attempt, reply.status());
  });
}

void Committer::decide(const AttemptPtr& attempt) {
  const blocks::Decide request{
      .group = attempt->home(),
      .transaction = attempt->id(),
      .oldest = sessions_.oldest(attempt->id()),
      .commit = true,
      .name = attempt->transaction.name,
      .others = attempt->others(),
      .wrote = attempt->step.arrays,
      .attempt = {.has_prepared = attempt->groups.contains(attempt->home())}};
  cluster_.call(request, [this, attempt](const Result<bool>& committed) {
    if (committed.ok())
      return conclude(attempt, *committed ? Status{} : aborted_by_another(), true);
    if (is_final_refusal(committed.code())) return conclude(attempt, committed.status(), true);
    decide_abort(attempt, committed.status());
  });
}

// A copy of the request to commit may have been logged, or may yet be. Only a recorded decision can
// turn `failure` into a promise that nothing was written.
void Committer::decide_abort(const AttemptPtr& attempt, const Status& failure) {
  if (failure.code == Code::kNoMajority || failure.code == Code::kExpired) {
    return leave_unknown(attempt, failure);
  }
  const auto hear = [this, attempt, failure](const Result<bool>& committed) {
    if (!committed.ok()) return leave_unknown(attempt, committed.status());
    conclude(attempt, *committed ? Status{} : failure, true);
  };
  if (attempt->is_in_ledger()) return cluster_.call(catalog::Settle{attempt->id()}, hear);
  cluster_.call(blocks::Decide{attempt->home(), attempt->id(), sessions_.oldest(attempt->id())},
                hear);
}

void Committer::abandon(const CallId& transaction, const std::set<GroupId>& groups) {
  for (const GroupId group : groups)
    cluster_.call(blocks::Resolve{group, transaction, false},
                  [finished = background_.start()](const Result<Nothing>&) { finished(); });
}

// `recorded` says that the home group has the decision, and so has resolved its own part.
void Committer::conclude(const AttemptPtr& attempt, const Status& outcome, bool recorded) {
  std::vector<blocks::Resolve> requests;
  for (const GroupId group : attempt->groups) {
    if (recorded && group == attempt->home()) continue;
    requests.push_back({group, attempt->id(), outcome.ok()});
  }
  // Calls that are still being retried keep the attempt, and must not keep the lease.
  Hold hold = std::move(attempt->transaction.hold);
  // After a loss, the home group may abort what the others have applied, or the reverse.
  const bool is_in_doubt =
      recorded && !requests.empty() && cluster_.scheduler().now() - attempt->began > kQuickCommit;
  if (!requests.empty()) {
    const blocks::Forget forget{attempt->home(), attempt->id()};
    const Done<> done = is_in_doubt ? std::exchange(attempt->done, nullptr) : nullptr;
    cluster_.call_all(
        requests, [this, forget, done, hold = std::move(hold), outcome,
                   call = is_in_doubt ? attempt->text() : "",
                   finished = background_.start()](const Result<std::vector<Nothing>>& resolved) {
          const bool is_in_ledger = forget.group == kCatalogGroup;
          if (resolved.ok() && outcome.ok() && !is_in_ledger) forget_soon(forget);
          if (!resolved.ok() && is_in_ledger) sessions_.keep_record(forget.transaction);
          finished();
          if (!done) return;
          if (resolved.ok()) return done(catalog::result_of(outcome));
          if (resolved.code() != Code::kConflict)
            return outcome.ok() ? done(Nothing{})
                                : done(outcome_unknown(call, resolved.status().message));
          Status parted =
              fault(Code::kOutcomeUnknown, "it was saved only in part, as {}. Check its arrays",
                    resolved.status().message);
          parted.subject = call;
          done(parted);
        });
  }
  if (!is_in_doubt) std::exchange(attempt->done, nullptr)(catalog::result_of(outcome));
}

// Each would otherwise cost the home group a sync, just as the caller's next commit wants one.
void Committer::forget_soon(const blocks::Forget& forget) {
  to_forget_.push_back(forget);
  if (to_forget_.size() == 1) cluster_.scheduler().after(kForgetAfter, [this] { forget_now(); });
}

void Committer::forget_now() {
  if (to_forget_.empty()) return;
  cluster_.call_all(
      std::exchange(to_forget_, {}),
      [finished = background_.start()](const Result<std::vector<Nothing>>&) { finished(); });
}

// The groups that prepared learn the decision from the home group, once the lease has lapsed.
void Committer::leave_unknown(const AttemptPtr& attempt, const Status& cause) {
  sessions_.keep_record(attempt->id());
  attempt->transaction.hold.reset();
  attempt->done(outcome_unknown(attempt->text(), cause.message));
}

}  // namespace tarn::store
