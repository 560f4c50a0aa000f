// A snapshot covers only blocks. The catalog, with its ledgers, is read before and after it.
#include "cli/backup/instant.hpp"

#include "base/layout/layout.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/cluster.hpp"

namespace tarn::cli {
namespace {

// Leaves out the jobs.
Result<backup::Contents> read_catalog(StoreConnection& store) {
  auto arrays = store.ask<std::vector<catalog::ArrayInfo>>(&store::Client::list, std::string());
  if (!arrays.ok()) return arrays.status();
  for (const catalog::ArrayInfo& array : *arrays) {
    if (array.doubt.exists()) {
      return fault(Code::kDenied,
                   "\"{}\" is in doubt after a loss. Accept or remove each array that `tarn "
                   "status` says is",
                   array.name);
    }
    if (array.reservation.step == catalog::Reservation::kUndecided)
      return fault(Code::kBusy, "cannot tell whether \"{}\" has just been extended", array.name);
  }
  if (const auto fresh = store.ask(&store::Client::refresh_map); !fresh.ok()) return fresh.status();
  return backup::Contents{std::move(*arrays), {}, store.map().users};
}

Result<catalog::Edition> read_edition(StoreConnection& store) {
  const auto part = store.connection().await<catalog::List::Reply>([&](auto done) {
    store.client().cluster().call(catalog::List{std::string(catalog::kDraftPrefix)},
                                  std::move(done));  // None is listed.
  });
  if (!part.ok()) return part.status();
  return part->place.edition;
}

// The edition shows changes that cancel out. It lags behind extensions, which the contents
// show. A named step's writes wait for its ledger, and the snapshot for them, so both hold the same
// steps.
Result<Instant> try_instant(StoreConnection& store) {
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
  auto snapshot = store.ask<store::Snapshot>(&store::Client::snapshot, scope,
                                             blocks::HandleLengths{}, std::nullopt);
  if (!snapshot.ok()) return snapshot.status();
  store.client().announce_snapshots();
  const Result<backup::Contents> after = read_catalog(store);
  if (!after.ok()) return after.status();
  auto jobs = store.ask<catalog::JobRecords>(&store::Client::list_jobs);
  if (!jobs.ok()) return jobs.status();
  const Result<catalog::Edition> last = read_edition(store);
  if (!last.ok()) return last.status();
  if (*first != *last || catalog_before != wire::encode_flat(*after))
    return fault(Code::kConflict, "arrays keep being created, changed or removed");
  before->jobs.records = std::move(*jobs);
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
  constexpr std::array kPassing{Code::kConflict, Code::kNotFound, Code::kSplit, Code::kBusy,
                                Code::kNoMajority};
  const Time deadline = crew.loop().now() + crew.patience();
  crew.store().client().mark_as_backup();
  for (int tries = 0;; ++tries) {
    std::optional<CatalogPause> pause;
    if (tries >= kTriesBeforePausing) pause.emplace(crew);
    Result<Instant> instant = try_instant(crew.store());
    // Steps that had begun to commit may have spoilt that.
    if (pause && instant.code() == Code::kConflict) instant = try_instant(crew.store());
    if (std::ranges::count(kPassing, instant.code()) == 0 || crew.loop().now() > deadline)
      return instant;
    pause.reset();
    crew.store().connection().sleep(store::pause_after(tries));
  }
}

}  // namespace tarn::cli
