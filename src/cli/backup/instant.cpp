// A snapshot covers only blocks. The catalog and the steps' names are read before and after it.
#include "cli/backup/instant.hpp"

#include "base/layout/layout.hpp"
#include "cli/backup/steps.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/cluster.hpp"

namespace tarn::cli {
namespace {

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

Result<catalog::Edition> read_edition(StoreConnection& store) {
  const auto part = store.connection().await<catalog::List::Reply>([&](auto done) {
    store.client().cluster().call(catalog::List{std::string(catalog::kDraftPrefix)},
                                  std::move(done));  // None is listed.
  });
  if (!part.ok()) return part.status();
  return part->edition;
}

// The edition shows changes that cancel out. It lags behind steps' changes, which the contents
// show.
Result<Instant> try_instant(StoreConnection& store, bool may_omit_idle) {
  const Result<catalog::Edition> first = read_edition(store);
  if (!first.ok()) return first.status();
  Result<backup::Contents> before = read_catalog(store);
  if (!before.ok()) return before.status();
  const Buffer catalog_before = wire::encode_flat(*before);
  store::Scope scope;
  for (const catalog::ArrayInfo& array : before->arrays) {
    if (!layout::reaching(array.layout, 0)) continue;  // It can have no block.
    scope[array.id] = layout::Layout(catalog::in_last_tier(store.map(), array.layout)).groups();
  }
  Result<StepRecords> steps = list_steps(store, *before);
  if (!steps.ok()) return steps.status();
  auto snapshot = store.ask<store::Snapshot>(&store::Client::snapshot, scope,
                                             blocks::HandleLengths{}, std::nullopt);
  if (!snapshot.ok()) return snapshot.status();
  store.client().announce_snapshots();
  const Status added = add_steps_in(store, *snapshot, std::move(*steps), may_omit_idle, *before);
  if (!added.ok()) return added;
  const Result<backup::Contents> after = read_catalog(store);
  if (!after.ok()) return after.status();
  const Result<catalog::Edition> last = read_edition(store);
  if (!last.ok()) return last.status();
  if (*first != *last || catalog_before != wire::encode_flat(*after))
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
  const Time deadline = crew.loop().now() + crew.patience();
  crew.store().client().mark_as_backup();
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
