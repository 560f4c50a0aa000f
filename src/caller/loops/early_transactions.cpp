#include "caller/loops/early_transactions.hpp"

namespace tarn::loops {
namespace {

constexpr double kMemoryIfNotStated = 64 << 20;
// A worker may have two versions of each array, and only a part of its node's memory.
constexpr double kMemoryPerArrayByte = 8;
// Groups refuse the calls of a session that they haven't heard of for a day.
constexpr Duration kOldestTransaction = std::chrono::hours(12);

bool may_outgrow_memory(const Program& program, const Arrays::Census& arrays, std::size_t homes) {
  double bytes = 0;
  for (const auto& [slot, array] : arrays.live)
    if (!array->spec.is_transient())
      bytes += static_cast<double>(array->layout.block_count() * array->shape.bytes());
  const auto memory = static_cast<double>(program.connection->worker_memory_bytes());
  return bytes * kMemoryPerArrayByte >
         (memory == 0 ? kMemoryIfNotStated : memory) * static_cast<double>(homes);
}

}  // namespace

EarlyTransactions::EarlyTransactions(Program& program, const Arrays::Census& arrays,
                                     std::size_t homes)
    : program_(program), may_page_(may_outgrow_memory(program, arrays, homes)) {}

void EarlyTransactions::serve(const Step& step) {
  if (!may_page_) return;
  const std::lock_guard lock(mutex_);
  step_ = step.number;
  name_ = step.name;
}

std::optional<CallId> EarlyTransactions::open(const std::vector<GroupId>& groups) {
  if (!may_page_ || groups.empty()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (!begun_.contains(step_)) {
    Result<store::Transaction> transaction =
        program_.connection->ask<store::Transaction>([&](store::Client& store, auto done) {
          done(store.begin(groups[step_ % groups.size()], name_));
        });
    if (!transaction.ok()) return std::nullopt;
    begun_[step_] = {std::move(*transaction), program_.connection->loop().now()};
  }
  return begun_.at(step_).transaction.id;
}

std::optional<EarlyTransactions::Taken> EarlyTransactions::take(const Step& step) {
  const std::lock_guard lock(mutex_);
  begun_.erase(begun_.begin(), begun_.lower_bound(step.number));
  auto found = begun_.extract(step.number);
  if (!found) return std::nullopt;
  auto& [transaction, at] = found.mapped();
  // A group that is not written would cost a small commit another round.
  const bool is_at_home =
      !step.name.empty() || step.log.effects().groups_written.contains(transaction.id.group);
  const bool can_commit = is_at_home && transaction.name == step.name &&
                          program_.connection->loop().now() - at < kOldestTransaction;
  return Taken{std::move(transaction), can_commit};
}

void EarlyTransactions::abandon(const std::set<GroupId>& groups) {
  const std::lock_guard lock(mutex_);
  if (begun_.empty()) return;
  static_cast<void>(program_.connection->ask([&](store::Client& store, const Done<>& done) {
    for (const auto& [step, begun] : begun_) store.abandon(begun.transaction, groups);
    done(Nothing{});
  }));
  begun_.clear();
  program_.note_garbage();
}

}  // namespace tarn::loops
