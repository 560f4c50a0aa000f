// The part of a caller that does what loops and steps do: snapshots, reads, uploads and commits.
#include <algorithm>

#include "simulator/caller.hpp"

namespace tarn::sim {

namespace {

// Has the same effect, and is too long to travel with the commit.
blocks::Patch padded(blocks::Patch patch) {
  constexpr std::size_t kOverwrittenEntries = 1400;
  patch.offsets.insert(patch.offsets.begin(), kOverwrittenEntries, patch.offsets[0]);
  patch.values.insert(patch.values.begin(), kOverwrittenEntries, 1);
  return patch;
}

}  // namespace

void Caller::claim(store::Unchanged& claimed, const Block& block, const View& view) const {
  claimed.since[group_of(block, view)] = view.snapshot.index.at(group_of(block, view));
  claimed.blocks[block.array].add(block.number);
}

Routine<> Caller::observe(const std::vector<Block>& blocks, std::optional<CallId> locks,
                          View& view) {
  const auto entry = begin("snapshot");
  auto snapshot = co_await until<store::Snapshot>([&](auto done) {
    client_.snapshot(scope_of(blocks, client_.map(), view.tier), lengths_of(blocks), locks, done);
  });
  if (random_.chance(0.3)) client_.announce_snapshots();
  ledger_.end(entry, snapshot.status());
  if (!snapshot.ok()) co_return vet(snapshot.status());
  view.snapshot = std::move(*snapshot);
  (void)co_await dawdle();
  for (const Block& block : blocks) {
    const Status status = co_await read_block(block, view);
    if (!status.ok()) co_return status;
    append_reads(ledger_[entry].accesses, block, view.values[block]);
  }
  ledger_.reach("snapshot read");
  co_return Status{};
}

Routine<> Caller::read_block(Block block, View& view) {
  std::vector<blocks::BlockWanted> wanted(1);
  wanted[0].block = block.number;
  if (cache_.contains(block) && random_.chance(0.5)) wanted[0].held = cache_[block].stamp;
  const LogIndex at = view.snapshot.index.at(group_of(block, view));
  activity_ =
      fmt::format("caller {}'s read of group {} at {}", number_, number(group_of(block, view)), at);
  const auto reply = co_await until<std::vector<blocks::BlockContents>>(
      [&](auto done) { client_.read_in(layout(), at, block.array, wanted[0], done); });
  // A loop starts again from a new snapshot, so its user sees no error.
  const Code tolerated = workload_.plan.faults.empty() ? Code::kOk : Code::kSnapshotLost;
  if (!reply.ok()) co_return vet(reply.status(), {tolerated});

  const blocks::BlockContents& contents = reply->at(0);
  if (contents.stamp != wanted[0].held) {
    const auto values = decode(contents);
    if (!values.ok()) {
      ledger_.violate("{} gave a damaged block: {}", activity_, values.status().message);
      co_return values.status();
    }
    cache_[block] = {contents.stamp, *values};
  }
  view.values[block] = cache_[block].values;
  if (view.tier != client_.map().last_tier()) ledger_.reach("snapshot read across a split");
  spdlog::info("{} gave stamp {}", activity_, store::text_of(contents.stamp));
  co_return Status{};
}

Routine<> Caller::validate(const View& view) {
  store::Unchanged claimed;
  std::vector<history::Access> accesses;
  for (const auto& [block, values] : view.values) {
    claim(claimed, block, view);
    append_reads(accesses, block, values);
  }
  const auto entry = begin("validation", accesses);
  const auto valid = co_await until([&](auto done) { client_.validate(claimed, done); });
  ledger_.end(entry, valid.status());
  co_return vet(valid.status(), {Code::kConflict});
}

Routine<> Caller::read_all(std::vector<Block> blocks) {
  View view{client_.map().last_tier()};
  const Status status = co_await observe(blocks, std::nullopt, view);
  if (status.code == Code::kSplit && view.tier != client_.map().last_tier())
    co_return co_await read_all(blocks);
  if (!status.ok() || random_.chance(0.8)) co_return status;
  co_return co_await validate(view);
}

Caller::Draft Caller::draft_on(View& view) {
  Draft draft;
  while (draft.patched.empty() && draft.replaced.empty()) {
    draft = {};
    for (auto& [block, values] : view.values) {
      const bool reads = random_.chance(0.6);
      if (reads) {
        draft.read.push_back(block);
        append_reads(draft.accesses, block, values);
      }
      if (random_.chance(0.3)) continue;
      // A blob made without reading the block must assign every element.
      const bool replaces = random_.chance(0.5);
      const std::uint64_t assigned =
          replaces && !reads ? ~0U : random_.between(1, (1U << kBlockElements) - 1);
      for (std::uint32_t offset = 0; offset < kBlockElements; ++offset) {
        if ((assigned >> offset & 1U) == 0) continue;
        values[offset] = ledger_.fresh_value();
        draft.accesses.push_back(history::write(block.cell(offset), values[offset]));
        if (replaces) continue;
        draft.patched[block].offsets.push_back(offset);
        draft.patched[block].values.push_back(values[offset]);
      }
      if (replaces) draft.replaced[block] = values;
    }
  }
  return draft;
}

Routine<> Caller::send_writes(const Draft& draft, const View& view, store::Commit& commit) {
  const CallId id = commit.transaction.id;
  // A group's blocks may be at home on several workers.
  const std::uint64_t writers = random_.between(1, 3);
  const auto writer_of = [&](const Block& block) {
    return std::pair(group_of(block, view),
                     static_cast<std::uint8_t>((block.number + number(block.array)) % writers));
  };
  std::map<std::pair<GroupId, std::uint8_t>, std::vector<blocks::ArrayWrites>> writes;
  std::uint64_t blobs = 0;
  for (const auto& replaced : draft.replaced) {
    const Block& block = replaced.first;
    const BlobId blob{id, blobs++};
    const auto sequel = blobs % 2 == 0 ? storage::Sequel::kMoreSoon : storage::Sequel::kNone;
    activity_ =
        fmt::format("caller {}'s upload to group {}", number_, number(group_of(block, view)));
    const auto uploaded = co_await until([&](auto done) {
      client_.upload(group_of(block, view), blob, storage::Blob::of(encode(replaced.second)),
                     sequel, done);
    });
    if (!uploaded.ok()) co_return vet(uploaded.status());
    writes[writer_of(block)].push_back({block.array, kShape, {{block.number, blob}}, {}});
  }
  for (const auto& [block, patch] : draft.patched) {
    writes[writer_of(block)].push_back(
        {block.array, kShape, {}, {{block.number, random_.chance(0.02) ? padded(patch) : patch}}});
  }
  for (auto& part : writes) {
    const GroupId group = part.first.first;
    activity_ = fmt::format("caller {}'s staging in group {}", number_, number(group));
    auto staged = co_await until<store::Staged>(
        [&](auto done) { client_.stage_as(id, group, part.first.second, part.second, done); });
    if (!staged.ok()) co_return vet(staged.status(), {Code::kBusy});
    commit.staged[group].add(std::move(*staged));
  }
  co_return co_await dawdle();
}

Routine<> Caller::commit_on(View& view, std::optional<CallId> locks,
                            std::optional<std::uint64_t> name) {
  Draft draft = draft_on(view);
  store::Commit commit;
  commit.transaction = client_.begin(group_of(random_.pick(view.values).first, view),
                                     name ? text_of_name(*name) : "");
  commit.locks = locks;
  commit.lengths = lengths_of(workload_.blocks);
  commit.reads.own = view.own;
  for (const Block& block : draft.read) claim(commit.reads, block, view);
  const Status sent = co_await send_writes(draft, view, commit);
  if (!sent.ok()) co_return sent;
  if (random_.chance(0.03)) co_return fault(Code::kBodyFailed, "the loop threw");

  const CallId id = commit.transaction.id;
  if (name) {
    draft.accesses.push_back(history::read(call_name_cell(*name), 0));
    draft.accesses.push_back(history::write(call_name_cell(*name), kNameApplied));
  }
  const auto entry = begin("commit of " + store::text_of(id), draft.accesses);
  if (!name) ledger_.name_call(entry, store::text_of(id));
  const auto committed =
      co_await until([&](auto done) { client_.commit(std::move(commit), done); });
  const Status status = committed.status();
  const bool name_taken = name && (status.code == Code::kExists || status.code == Code::kRuledOut);
  if (name_taken) {
    ledger_[entry].accesses.assign(
        1, history::read(call_name_cell(*name),
                         status.code == Code::kExists ? kNameApplied : kNameRuledOut));
    ledger_.reach("name taken");
  }
  ledger_.end(entry, name_taken ? Status{} : status);
  if (name_taken) co_return status;

  if (status.ok()) view.own.push_back(id);
  ledger_.reach(status.ok() ? "commit" : "commit refused or unknown");
  // Only a fault takes locks away, so without one they keep a loop from starving.
  const bool may_conflict = !locks || !workload_.plan.faults.empty();
  (void)(may_conflict ? vet(status, {Code::kConflict, Code::kBusy}) : vet(status));
  if (random_.chance(status.code == Code::kOutcomeUnknown ? 0.7 : 0.03)) {
    Routine<> settling = name ? settle_name(*name) : settle(entry);
    (void)co_await settling;
  }
  co_return status;
}

Routine<> Caller::transact(Work kind, std::vector<Block> blocks) {
  View view{client_.map().last_tier()};
  store::Locks locks;
  std::optional<CallId> lock_id;
  const bool overlapped = kind == Work::kOverlappedTransactions;
  if (kind == Work::kLockedTransaction || (overlapped && random_.chance(0.3))) {
    activity_ = fmt::format("caller {}'s lock", number_);
    auto locked = co_await until<store::Locks>(
        [&](auto done) { client_.lock(scope_of(blocks, client_.map(), view.tier), done); });
    if (!locked.ok()) co_return vet(locked.status());
    locks = std::move(*locked);
    lock_id = locks.id;
    spdlog::info("{} is {}", activity_, store::text_of(locks.id));
    ledger_.reach("lock");
  }
  std::optional<std::uint64_t> name;
  if (kind == Work::kNamedTransaction) {
    name = random_.chance(0.6) ? workload_.call_names_used++ : recent_name();
  }

  Status status = co_await observe(blocks, lock_id, view);
  auto left = overlapped ? random_.between(2, 3) : 1;
  for (; left > 0 && status.ok(); --left) status = co_await commit_on(view, lock_id, name);
  if (!status.ok() || lock_id || random_.chance(0.7)) co_return status;
  // As the next loop of a program does, while its commit is still being resolved.
  ledger_.reach("snapshot after a commit");
  co_return co_await read_all(workload_.blocks);
}

}  // namespace tarn::sim
