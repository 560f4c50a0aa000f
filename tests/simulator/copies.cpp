// The part of a caller that copies, tags, removes and undeletes. What a new array holds goes into
// the history as a read of the array that it came of, so it must be the state at one instant.
#include "simulator/caller.hpp"

namespace tarn::sim {
namespace {

constexpr const char* kCopiesPrefix = "copy";

std::string name_under(const std::string& folder, std::string_view shared_name) {
  return folder + std::string(shared_name.substr(shared_name.find('/') + 1));
}

}  // namespace

// `originals` are of two arrays, in the order of kArrayNames. Nobody else knows the new ones yet.
Routine<> Caller::read_copies(std::string folder, std::string suffix, std::vector<Block> originals,
                              Ledger::Entry made, std::vector<Block>& twins) {
  for (const char* shared : kArrayNames) {
    const auto array = co_await until<catalog::ArrayInfo>(
        [&](auto done) { client_.open(name_under(folder, shared) + suffix, done); });
    if (!array.ok()) co_return vet(array.status());
    const ArrayId original = originals.at(twins.size()).array;
    for (const Block& block : originals)
      if (block.array == original) twins.push_back({array->id, block.number, block.first_group});
  }
  View view{client_.map().last_tier()};
  auto snapshot = co_await until<store::Snapshot>([&](auto done) {
    client_.snapshot(scope_of(twins, client_.map(), view.tier), {}, std::nullopt, done);
  });
  if (!snapshot.ok()) co_return vet(snapshot.status());
  view.snapshot = std::move(*snapshot);
  for (std::size_t k = 0; k < twins.size(); ++k) {
    const Status status = co_await read_block(twins[k], view);
    if (!status.ok()) co_return status;
    append_reads(ledger_[made].accesses, originals[k], view.values[twins[k]]);
  }
  const auto filled = begin("first contents of " + folder);
  for (const auto& [block, values] : view.values) {
    for (std::uint32_t offset = 0; offset < kBlockElements; ++offset)
      ledger_[filled].accesses.push_back(history::write(block.cell(offset), values[offset]));
  }
  ledger_.end(filled, {});
  co_return Status{};
}

Routine<> Caller::copy_arrays() {
  const std::string word = fmt::format("{}{}", kCopiesPrefix, workload_.copies_begun++);
  catalog::StartCopy start{.from = "shared/"};
  const bool tags = random_.chance(0.25);
  (tags ? start.tag : start.to) = tags ? word : word + "/";
  const std::string folder = start.to.value_or(start.from);
  const std::string suffix = tags ? fmt::format("@{}", word) : "";
  const auto entry = begin("copy");
  ++workload_.copies_unfinished;
  const Duration began = workload_.world.now();
  const auto copied = co_await until([&](auto done) { client_.copy(start, done); });
  ledger_.end(entry, copied.status());
  if (!copied.ok()) co_return vet(copied.status());
  // Only a try that has waited out a deadline leaves its drafts behind.
  if (workload_.world.now() - began < workload_.plan.client.deadline / 2 &&
      !workload_.plan.has(Fault::kSteadyClockJump) && !workload_.plan.has(Fault::kFullDisk))
    --workload_.copies_unfinished;
  std::vector<Block> twins;
  const Status status = co_await read_copies(folder, suffix, workload_.blocks, entry, twins);
  if (!status.ok()) co_return status;
  ledger_.reach(tags ? "tag read" : "copy read");
  if (tags) co_return co_await write_to_tag(random_.pick(twins));
  workload_.copies[folder] = twins;
  co_return Status{};
}

Routine<> Caller::write_to_tag(Block block) {
  const blocks::ElementOp op{blocks::ElementOp::Kind::kWrite, block.array, kShape, block.number};
  const auto written =
      co_await until<blocks::Bits>([&](auto done) { client_.element_in(layout(), op, done); });
  if (written.ok()) ledger_.violate("a tag took a write");
  co_return vet(written.status(), {Code::kDenied});
}

// It is the one that is removed next.
Routine<> Caller::write_to_copy() {
  const std::vector<Block> blocks = workload_.copies.begin()->second;
  removable_ = true;
  Status status;
  if (random_.chance(0.3)) {
    status = co_await element(blocks::ElementOp::Kind::kFetchAdd, random_.pick(blocks));
  } else {
    status = co_await transact(Work::kTransaction, blocks);
  }
  removable_ = false;
  co_return status;
}

Routine<> Caller::remove_and_undelete() {
  const std::string folder = workload_.copies.begin()->first;
  const std::vector<Block> blocks = workload_.copies.extract(folder).mapped();
  const Plan& plan = workload_.plan;
  const Duration began = workload_.world.now();
  activity_ = fmt::format("caller {}'s removal of {}", number_, folder);
  for (const char* shared : kArrayNames) {
    const auto removed =
        co_await until<bool>([&](auto done) { client_.remove(name_under(folder, shared), done); });
    if (!removed.ok()) co_return vet(removed.status());
    if (!*removed) ledger_.violate("a copy under {} was lost", folder);
  }
  (void)co_await dawdle();
  if (plan.has(Fault::kWallClockJump) && random_.chance(0.3))
    (void)co_await sleep(process_, random_.between(0s, 8s));
  const auto entry = begin("undeletion");
  const catalog::Undelete undelete{folder};
  const auto back = co_await until([&](auto done) { client_.undelete(undelete, done); });
  ledger_.end(entry, back.status());
  const bool may_be_purged =
      plan.has(Fault::kFullDisk) ||
      (plan.has(Fault::kWallClockJump) && plan.has(Fault::kSteadyClockJump)) ||
      workload_.world.now() - began >= plan.server.catalog.keep_deleted;
  if (!back.ok()) {
    co_return vet(back.status(), {may_be_purged ? Code::kNotFound : Code::kOk,
                                  plan.gentle ? Code::kOk : Code::kBusy});
  }
  std::vector<Block> twins;
  const std::string no_suffix;
  removable_ = may_be_purged;
  const Status status = co_await read_copies(folder, no_suffix, blocks, entry, twins);
  removable_ = false;
  if (!status.ok()) co_return status;
  ledger_.reach("undeleted arrays read");
  workload_.copies[folder] = twins;
  co_return Status{};
}

// Deleted arrays may be left to expire, unless a clock that was far ahead has dated them.
Routine<> Caller::remove_copies() {
  using Arrays = std::vector<catalog::ArrayInfo>;
  workload_.copies.clear();
  const auto arrays = co_await until<Arrays>([&](auto done) { client_.list("", done); });
  if (!arrays.ok()) co_return arrays.status();
  for (const catalog::ArrayInfo& array : *arrays) {
    if (!array.standing.is_tag && !array.name.starts_with(kCopiesPrefix)) continue;
    const auto gone = co_await until<bool>([&](auto done) { client_.remove(array.name, done); });
    if (!gone.ok()) co_return gone.status();
  }
  if (!workload_.plan.has(Fault::kWallClockJump) && random_.chance(0.3)) co_return Status{};
  const auto kept = co_await until<Arrays>([&](auto done) { client_.list_deleted("", done); });
  if (!kept.ok()) co_return kept.status();
  for (const catalog::ArrayInfo& array : *kept) {
    const auto gone =
        co_await until<bool>([&](auto done) { client_.remove_now(array.name, done); });
    if (!gone.ok()) co_return gone.status();
  }
  co_return Status{};
}

}  // namespace tarn::sim
