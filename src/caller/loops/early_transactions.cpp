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

// Perhaps from an earlier workspace.
bool has_lasting_layers(const Step& step) {
  return step.of_lots && step.of_lots->lasts() && step.of_lots->is_open();
}

}  // namespace

std::shared_ptr<EarlyTransaction> EarlyTransaction::begin(Program& program, GroupId home,
                                                          const std::string& name) {
  Result<store::Transaction> begun = program.connection->ask<store::Transaction>(
      [&](store::Client& store, auto done) { done(store.begin(home, name)); });
  return begun.ok() ? std::make_shared<EarlyTransaction>(program, std::move(*begun)) : nullptr;
}

EarlyTransaction::EarlyTransaction(Program& program, store::Transaction transaction)
    : program_(program), id_(transaction.id), transaction_(std::move(transaction)) {}

bool EarlyTransaction::is_open() const {
  const std::lock_guard lock(mutex_);
  return transaction_ && (layers_ == 0 || doubts_ == program_.lots.doubts());
}

std::uint8_t EarlyTransaction::add_layer(const std::vector<GroupId>& groups) {
  const std::lock_guard lock(mutex_);
  groups_.insert(groups.begin(), groups.end());
  return layers_++;
}

std::optional<store::Transaction> EarlyTransaction::take(bool& is_fresh) {
  const std::lock_guard lock(mutex_);
  is_fresh = program_.connection->loop().now() - began_ < kOldestTransaction;
  return std::exchange(transaction_, std::nullopt);
}

void EarlyTransaction::abandon(std::set<GroupId> groups) {
  std::unique_lock lock(mutex_);
  const std::optional<store::Transaction> transaction = std::exchange(transaction_, std::nullopt);
  groups.merge(groups_);
  lock.unlock();
  if (!transaction) return;
  static_cast<void>(program_.connection->ask([&](store::Client& store, const Done<>& done) {
    store.abandon(*transaction, groups);
    done(Nothing{});
  }));
  program_.note_garbage();
}

EarlyTransactions::EarlyTransactions(Program& program, const Arrays::Census& arrays,
                                     std::size_t homes)
    : program_(program), may_page_(may_outgrow_memory(program, arrays, homes)) {}

EarlyTransactions::~EarlyTransactions() {
  for (const auto& [step, begun] : begun_)
    if (begun->layers() > 0 && !begun->lasts()) begun->abandon();
}

void EarlyTransactions::serve(Step& step) {
  const std::lock_guard lock(mutex_);
  step_ = &step;
}

std::optional<CallId> EarlyTransactions::open(const std::vector<GroupId>& groups,
                                              bool at_any_size) {
  if (!(may_page_ || at_any_size) || groups.empty()) return std::nullopt;
  const std::lock_guard lock(mutex_);
  // Homes name their uploads by a count, and an earlier workspace's may have used those names.
  if (has_lasting_layers(*step_) && !begun_.contains(step_->number)) return std::nullopt;
  const std::shared_ptr<EarlyTransaction> begun = begun_for_step(groups);
  return begun ? std::optional(begun->id()) : std::nullopt;
}

std::shared_ptr<EarlyTransaction> EarlyTransactions::open_for_lots(
    const std::vector<GroupId>& groups) {
  const std::lock_guard lock(mutex_);
  if (!has_lasting_layers(*step_)) step_->of_lots = begun_for_step(groups);
  return step_->of_lots;
}

std::size_t EarlyTransactions::layers() const {
  const std::lock_guard lock(mutex_);
  return step_->of_lots && step_->of_lots->is_open() ? step_->of_lots->layers() : 0;
}

std::shared_ptr<EarlyTransaction> EarlyTransactions::begun_for_step(
    const std::vector<GroupId>& groups) {
  const std::uint32_t step = step_->number;
  if (const auto found = begun_.find(step); found != begun_.end() && found->second->is_open())
    return found->second;
  auto begun = EarlyTransaction::begin(program_, groups[step % groups.size()], step_->name);
  if (begun) begun_[step] = begun;
  return begun;
}

std::optional<EarlyTransactions::Taken> EarlyTransactions::take(const Step& step) {
  const std::lock_guard lock(mutex_);
  begun_.erase(begun_.begin(), begun_.lower_bound(step.number));
  const auto found = begun_.extract(step.number);
  EarlyTransaction* const begun = found                      ? found.mapped().get()
                                  : has_lasting_layers(step) ? step.of_lots.get()
                                                             : nullptr;
  bool is_fresh = false;
  std::optional<store::Transaction> transaction =
      begun != nullptr ? begun->take(is_fresh) : std::nullopt;
  if (!transaction) return std::nullopt;
  // A group that is not written would cost a small commit another round.
  const bool is_at_home =
      !step.name.empty() || step.log.effects().groups_written.contains(transaction->id.group);
  const bool can_commit = is_at_home && transaction->name == step.name && is_fresh;
  return Taken{std::move(*transaction), can_commit};
}

void EarlyTransactions::abandon(const std::set<GroupId>& groups) {
  const std::lock_guard lock(mutex_);
  for (const auto& [step, begun] : std::exchange(begun_, {}))
    if (!begun->lasts()) begun->abandon(groups);
}

}  // namespace tarn::loops
