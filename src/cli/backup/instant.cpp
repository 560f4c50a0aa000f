// A snapshot covers only blocks. The catalog, with its ledgers, is read before and after it.
#include "cli/backup/instant.hpp"

#include "base/layout/layout.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/cluster.hpp"

namespace tarn::cli {
namespace {

constexpr int kRenewalsInPause = 3;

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

CatalogPause::CatalogPause(Crew& crew, Duration unbroken)
    : crew_(crew), unbroken_until_(crew.loop().now() + unbroken) {
  std::ignore = crew.store().ask<catalog::Pause::Reply>(&store::Client::pause, next());
  crew.repeat(catalog::Pause::kLongest / kRenewalsInPause, lifetime_.guard([this] {
    crew_.store().client().pause(next(), [](const auto&) {});
  }));
}

CatalogPause::~CatalogPause() {
  for (const std::uint64_t token : tokens_)
    crew_.store().client().pause({token}, [](const auto&) {});
}

// An edit waits only for the tokens that it found.
catalog::Pause CatalogPause::next() {
  if (tokens_.empty() || crew_.loop().now() >= unbroken_until_)
    tokens_.push_back(crew_.loop().random() | 1);
  if (tokens_.size() > kRenewalsInPause + 1) tokens_.pop_front();
  return {.token = tokens_.back(), .kind = catalog::Pause::Kind::kAll};
}

Result<Instant> take_instant(Crew& crew) {
  constexpr int kTriesBeforePausing = 2;
  constexpr std::array kPassing{Code::kConflict, Code::kNotFound, Code::kSplit, Code::kBusy,
                                Code::kNoMajority};
  const Time deadline = crew.loop().now() + crew.patience();
  crew.store().client().mark_as_backup();
  Duration unbroken{};
  for (int tries = 0;; ++tries) {
    std::optional<CatalogPause> pause;
    if (tries >= kTriesBeforePausing) pause.emplace(crew, unbroken);
    const Time began = crew.loop().now();
    Result<Instant> instant = try_instant(crew.store());
    const Duration took = crew.loop().now() - began;
    // Steps that had begun to commit may have spoilt that.
    if (pause && instant.code() == Code::kConflict) instant = try_instant(crew.store());
    // A try on a very large catalog outlasts any edit's usual wait, so it could never succeed.
    const bool was_too_long = pause && instant.code() == Code::kConflict &&
                              took > catalog::Pause::kLongest / kRenewalsInPause * 2;
    const bool is_first_of_those = was_too_long && unbroken == Duration{};
    if (was_too_long) unbroken = 3 * took;
    if (std::ranges::count(kPassing, instant.code()) == 0 ||
        (crew.loop().now() > deadline && !is_first_of_those))
      return instant;
    pause.reset();
    crew.store().connection().sleep(store::pause_after(tries));
  }
}

}  // namespace tarn::cli
