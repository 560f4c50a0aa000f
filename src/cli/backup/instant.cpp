// A snapshot covers only blocks. The catalog and the steps' names are read before and after it.
#include "cli/backup/instant.hpp"

#include "base/layout/layout.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/cluster.hpp"

namespace tarn::cli {
namespace {

template <class Message>
auto ask_groups(StoreConnection& store, const std::vector<Message>& requests) {
  return store.connection().await<std::vector<typename Message::Reply>>(
      [&](auto done) { store.client().cluster().call_all(requests, std::move(done)); });
}

Result<blocks::SavedNames> list_steps(StoreConnection& store) {
  std::vector<blocks::ListNames> requests(catalog::first_tier(store.map()).count);
  for (std::uint32_t group = 0; group < requests.size(); ++group)
    requests[group].group = GroupId{group};
  auto parts = ask_groups(store, requests);
  if (!parts.ok()) return parts.status();
  blocks::SavedNames steps;
  for (blocks::SavedNames& part : *parts) steps.merge(part);
  return steps;
}

// Leaves out the steps.
Result<backup::Contents> read_catalog(StoreConnection& store) {
  auto arrays = store.ask<std::vector<catalog::ArrayInfo>>(&store::Client::list, std::string());
  if (!arrays.ok()) return arrays.status();
  std::set<ArrayId> ids;
  for (const catalog::ArrayInfo& array : *arrays) {
    if (array.doubt.exists()) {
      return fault(Code::kDenied,
                   "\"{}\" is in doubt after a loss. Accept or remove each array that `tarn "
                   "status` says is",
                   array.name);
    }
    if (array.reservation.step == catalog::Reservation::kUndecided)
      return fault(Code::kBusy, "cannot tell whether \"{}\" has just been extended", array.name);
    ids.insert(array.id);
  }
  auto names = store.ask<catalog::NamesOf::Reply>(&store::Client::names_of, ids);
  if (!names.ok()) return names.status();
  if (const auto fresh = store.ask(&store::Client::refresh_map); !fresh.ok()) return fresh.status();
  return backup::Contents{std::move(*arrays), std::move(*names), store.map().users};
}

Result<blocks::Receipts::Keys> receipts_in(StoreConnection& store,
                                           const store::Snapshot& snapshot) {
  constexpr std::size_t kGroupsAtOnce = 64;  // Most have the same ones, which would fill memory.
  blocks::Receipts::Keys receipts;
  for (auto next = snapshot.index.begin(); next != snapshot.index.end();) {
    std::vector<blocks::ListReceipts> requests;
    for (; next != snapshot.index.end() && requests.size() < kGroupsAtOnce; ++next)
      requests.push_back({next->first, next->second});
    auto parts = ask_groups(store, requests);
    if (!parts.ok()) return parts.status();
    for (blocks::Receipts::Keys& part : *parts)
      for (auto& [array, keys] : part) receipts[array].merge(keys);
  }
  return receipts;
}

// A step that has lost writes in an accepted loss may be neither skipped nor run again. Receipts
// without a name have that effect.
Status unname_parted_steps(StoreConnection& store, backup::Contents& contents) {
  const catalog::ClusterMap map = store.map();
  for (std::uint32_t group = 0; group < map.groups.size(); ++group) {
    blocks::FindLostWrites request;
    for (const auto& [name, step] : contents.steps) {
      if (step.is_idle || !step.receipts_in.contains(group)) continue;
      for (const auto& [array, then] : step.wrote) request.arrays[name].push_back(array);
    }
    if (request.arrays.empty()) continue;
    const catalog::GroupRange heirs = catalog::heirs_of(map, GroupId{group});
    std::vector requests(heirs.count, request);
    for (std::uint32_t k = 0; k < heirs.count; ++k) requests[k].group = GroupId{heirs.first + k};
    const auto lost = ask_groups(store, requests);
    if (!lost.ok()) return lost.status();
    for (const std::vector<std::string>& names : *lost) {
      for (const std::string& name : names) {
        contents.steps.erase(name);
        if (const auto key = blocks::Receipts::key_of(name))
          for (const ArrayId array : request.arrays[name]) contents.receipts[array].insert(*key);
      }
    }
  }
  return {};
}

// Adds the steps that the snapshot holds. One that was saved about then has left receipts beside
// its writes, so those tell. One that wrote nothing has none, and unless `may_omit_idle` it is a
// reason to start again.
Status add_steps_in(StoreConnection& store, const store::Snapshot& snapshot,
                    blocks::SavedNames before, bool may_omit_idle, backup::Contents& contents) {
  const Result<blocks::SavedNames> after = list_steps(store);
  if (!after.ok()) return after.status();
  Result<blocks::Receipts::Keys> receipts = receipts_in(store, snapshot);
  if (!receipts.ok()) return receipts.status();
  for (const auto& [name, step] : *after) {
    if (before.contains(name) && before.at(name) == step) continue;
    if (step.is_idle && !may_omit_idle) return fault(Code::kConflict, "steps keep being saved");
    const auto key = blocks::Receipts::key_of(name);
    for (const auto& [array, then] : step.wrote)
      if (key && receipts->contains(array) && receipts->at(array).contains(*key))
        before[name] = step;
  }
  contents.steps = std::move(before);
  contents.receipts = std::move(*receipts);
  return unname_parted_steps(store, contents);
}

Result<Instant> try_instant(StoreConnection& store, bool may_omit_idle) {
  Result<backup::Contents> before = read_catalog(store);
  if (!before.ok()) return before.status();
  const Buffer catalog_before = wire::encode_flat(*before);
  store::Scope scope;
  for (const catalog::ArrayInfo& array : before->arrays) {
    if (!layout::reaching(array.layout, 0)) continue;  // It can have no block.
    scope[array.id] = layout::Layout(catalog::in_last_tier(store.map(), array.layout)).groups();
  }
  Result<blocks::SavedNames> steps = list_steps(store);
  if (!steps.ok()) return steps.status();
  auto snapshot = store.ask<store::Snapshot>(&store::Client::snapshot, scope,
                                             blocks::HandleLengths{}, std::nullopt);
  if (!snapshot.ok()) return snapshot.status();
  store.client().announce_snapshots();
  const Status added = add_steps_in(store, *snapshot, std::move(*steps), may_omit_idle, *before);
  if (!added.ok()) return added;
  const Result<backup::Contents> after = read_catalog(store);
  if (!after.ok()) return after.status();
  if (catalog_before != wire::encode_flat(*after))
    return fault(Code::kConflict, "arrays keep being created, changed or removed");
  return Instant{std::move(*before), std::move(scope), std::move(*snapshot)};
}

}  // namespace

CatalogPause::CatalogPause(Crew& crew) : crew_(crew), token_(crew.loop().random() | 1) {
  const catalog::Pause pause{.token = token_, .kind = catalog::Pause::Kind::kAll};
  std::ignore = crew.store().ask<catalog::Pause::Reply>(&store::Client::pause, pause);
  crew.repeat(catalog::Pause::kLongest / 3, lifetime_.guard([&crew, pause] {
    crew.store().client().pause(pause, [](const auto&) {});
  }));
}

CatalogPause::~CatalogPause() {
  crew_.store().client().pause({token_}, [](const auto&) {});
}

Result<Instant> take_instant(Crew& crew) {
  constexpr int kTriesBeforePausing = 2;
  constexpr int kTriesForIdleSteps = 6;
  constexpr std::array kPassing{Code::kConflict, Code::kNotFound, Code::kSplit, Code::kBusy,
                                Code::kNoMajority};
  const Time deadline = crew.loop().now() + std::chrono::minutes(2);
  crew.store().client().set_snapshots_class(ProgramClass::kReserved);
  for (int tries = 0;; ++tries) {
    std::optional<CatalogPause> pause;
    if (tries >= kTriesBeforePausing) pause.emplace(crew);
    Result<Instant> instant = try_instant(crew.store(), tries >= kTriesForIdleSteps);
    if (std::ranges::count(kPassing, instant.code()) == 0 || crew.loop().now() > deadline)
      return instant;
    pause.reset();
    crew.store().connection().sleep(store::pause_after(tries));
  }
}

}  // namespace tarn::cli
