#include "caller/loops/commit.hpp"

#include <absl/cleanup/cleanup.h>

#include "caller/history/recorder.hpp"

namespace tarn::loops {

worker::Outcome commit(Program& program, WorkerGroup& worker_group, const Basis& basis,
                       const Step& step, std::uint32_t after,
                       absl::FunctionRef<void(const CallId&)> note_transaction) {
  const worker::ArrayEffects& effects = step.log.effects();
  Connection& connection = *program.connection;
  const auto early = worker_group.transactions().take(step);
  std::set<GroupId> groups = effects.groups_written;
  // A step that was replayed after a split has written the same blocks in two tiers.
  groups.erase(groups.begin(), groups.lower_bound(GroupId{basis.arrays.tier.first}));
  if (groups.empty() && step.name.empty()) return {.status = basis.validate(program, effects.read)};

  const Time began = connection.loop().now();
  const GroupId home =
      groups.empty() ? GroupId{}
                     : *std::next(groups.begin(),
                                  static_cast<std::ptrdiff_t>(step.number + basis.arrays.slots) %
                                      std::ssize(groups));
  const store::Transaction transaction =
      early && early->can_commit
          ? early->transaction
          : *connection.ask<store::Transaction>(
                [&](store::Client& store, auto done) { done(store.begin(home, step.name)); });
  note_transaction(transaction.id);
  worker::SaveStep::Reply saved{.depends_on = effects.read};
  worker::Outcome outcome =
      worker_group.save({{0, after}, step.number, transaction.id, step.overlapped}, groups, saved);
  const absl::Cleanup record = [&] {
    history::note_save(step.name, began, saved.parts, !outcome.status.ok());
  };
  // With only its name to save, a step has its place at its snapshot. Nobody can have been told
  // since that the name is free, as settle() would have made it fail.
  if (!step.log.has_writes_to_save() && !step.has_read_unsaved() && !step.before_commit)
    saved.depends_on.clear();
  store::Commit commit{transaction, std::move(saved.staged),
                       basis.claim(std::move(saved.depends_on)), basis.locks.id()};
  commit.step = step.named;
  commit.lengths = basis.lengths();
  commit.arrays = effects.arrays_written;
  if (outcome.status.ok() && step.before_commit) outcome.status = step.before_commit(commit);
  if (!outcome.status.ok()) {
    static_cast<void>(connection.ask([&](store::Client& store, const Done<>& done) {
      store.abandon(transaction, groups);
      done(Nothing{});
    }));
    return outcome;
  }

  const catalog::WithdrawClaim claim{commit.extends, transaction.id};
  outcome.status = connection
                       .ask([&](store::Client& store, auto done) {
                         store.commit(std::move(commit), std::move(done));
                       })
                       .status();
  if (outcome.status.code == Code::kBusy) outcome.status.code = Code::kConflict;
  if (outcome.status.code == Code::kConflict && claim.array != ArrayId{}) {
    static_cast<void>(connection.ask([&](store::Client& store, const Done<>& done) {
      store.withdraw(claim);
      done(Nothing{});
    }));
  }
  if (!outcome.status.ok()) return outcome;
  program.note_garbage();
  return outcome;
}

}  // namespace tarn::loops
