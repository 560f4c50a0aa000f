#include "caller/library/read_set.hpp"

#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "store/client/claims.hpp"

namespace tarn::library {
namespace {

constexpr std::string_view kChecking = "checking what was read";

Status values_have_changed() {
  return fault(Code::kConflict,
               "another program or thread has written to an array since it was read, or has "
               "replaced or removed it. Nothing was saved. Try again, and make again any selection "
               "whose places were computed from it");
}

Status validate_all(const std::vector<Unwritten>& claims) {
  for (const Unwritten& claim : claims) {
    Status status = validate(claim);
    if (status.code == Code::kConflict || status.code == Code::kNotFound)
      return values_have_changed();
    if (!status.ok()) return status;
  }
  return {};
}

Status origin_has_changed() {
  return fault(Code::kConflict,
               "another program or thread has changed or removed an array since your Python "
               "computed some of these values from it. Nothing was saved. Compute them again, or "
               "call .load() on them to use them as they are");
}

Status validate_origins(const std::vector<Unwritten>& claims) {
  const Status status = validate_all(claims);
  return status.code == Code::kConflict ? origin_has_changed() : status;
}

Status validate_all(const catalog::Premises& premises) {
  for (const auto& [name, seen] : premises.names) {
    const std::optional<Record> now = find_record(name);
    if ((now ? catalog::fingerprint_of(*now) : catalog::kNoArray) != seen)
      return catalog::name_has_changed(name);
  }
  for (const auto& [prefix, seen] : premises.listings) {
    std::vector<std::string> names;
    for (const Description& array : list(prefix)) names.push_back(array.name);
    if (catalog::fingerprint_of(names) != seen) return catalog::listing_has_changed(prefix);
  }
  if (premises.arrays.empty()) return {};
  const auto named = program(kChecking).connection->ask<catalog::NamesOf::Reply>(
      [&](store::Client& store, auto done) { store.names_of(premises.arrays, std::move(done)); });
  return named.ok() && named->size() < premises.arrays.size() ? catalog::array_is_gone()
                                                              : named.status();
}

catalog::Premises with_arrays(catalog::Premises premises, const std::vector<Unwritten>& claims) {
  for (const Unwritten& claim : claims)
    for (const auto& [array, blocks] : claim->blocks) premises.arrays.insert(array);
  return premises;
}

// A claim has one index for each group, so this takes the greater. A change that it then misses
// has been made by now, so the merged claim stands for both if they are validated afterwards.
void merge_claim(store::Unchanged& all, const store::Unchanged& claim) {
  const auto map = program(kChecking).connection->map();
  all = store::inherited(std::move(all), *map);
  for (const auto& [group, index] : store::inherited(claim, *map).since)
    all.since[group] = std::max(all.since[group], index);
  for (const auto& [array, blocks] : claim.blocks) all.blocks[array] = blocks;
}

std::vector<Unwritten> joined(std::vector<Unwritten> first, const std::vector<Unwritten>& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

}  // namespace

void Sources::add(const Sources& more) {
  arrays.insert(more.arrays.begin(), more.arrays.end());
  earlier.insert(more.earlier.begin(), more.earlier.end());
  origins.insert(more.origins.begin(), more.origins.end());
}

// Of all the arrays that the program had open when it was taken.
class ReadSet::Snapshot {
 public:
  explicit Snapshot(loops::Program& program)
      : before_(checked(kWhat, loops::take_basis(program, {}, {}, {}, false))),
        chain_(program, {}),
        step_(checked(kWhat, chain_.begin({.has_all_arrays = true}))) {
    before_.snapshot.hold = nullptr;
  }
  Snapshot(const Snapshot&) = delete;
  ~Snapshot() { chain_.abandon(*step_); }

  // Null if it lacks the array.
  Unwritten claim_on(detail::Slot slot) const {
    const auto found = before_.arrays.live.find(slot);
    if (found == before_.arrays.live.end()) return nullptr;
    blocks::BlockSets all;
    all[found->second->spec.id].add(0, found->second->layout.block_count());
    return std::make_shared<store::Unchanged>(before_.claim(std::move(all)));
  }

  void get(detail::Slot slot, const Box<kMaxRank>& box, std::span<std::byte> values) {
    const loops::KnownArray& array = *before_.arrays.live.at(slot);
    if (values.size() != detail::count_in(slot, box) * array.element_size)
      throw Error("a box was given the wrong number of values");
    const std::lock_guard lock(mutex_);
    check(fmt::format("reading from \"{}\"", array.spec.name),
          loops::OpenStep(chain_, *step_).get(array, box, values));
  }

 private:
  static constexpr std::string_view kWhat = "taking a snapshot";

  loops::Basis before_;
  loops::Chain chain_;
  const std::shared_ptr<loops::Step> step_;
  std::mutex mutex_;
};

void ReadSet::Noted::begin_read() {
  others = joined(std::move(others), std::exchange(latest, {}));
  has_own_snapshots = true;
  is_confirmed = false;
}

std::vector<Unwritten> ReadSet::Noted::claims_of_origins(
    const std::map<ArrayId, std::string>& replaced) const {
  const std::set<ArrayId> read = with_arrays({}, joined(others, latest)).arrays;
  std::vector<Unwritten> claims;
  for (const auto& origin : origins) {
    const ArrayId id = origin->array.id;
    const auto is_other_state = [&](const std::shared_ptr<Origin>& other) {
      return other->array.id == id && other->state != origin->state && !other->is_waived;
    };
    if (!origin->is_waived && (replaced.contains(id) ||
                               std::ranges::any_of(origins, is_other_state) || read.contains(id)))
      claims = joined(std::move(claims), origin->claims);
  }
  return claims;
}

void ReadSet::Noted::check_origins_meet() const {
  if (!share_an_instant(origins, joined(others, latest))) raise(kChecking, origin_has_changed());
}

void ReadSet::Noted::see(std::map<std::string, catalog::Fingerprint>& seen, const std::string& key,
                         catalog::Fingerprint now, const Status& otherwise) {
  begin_read();
  if (seen.emplace(key, now).first->second != now) conflict = otherwise;
}

ReadSet::Noted ReadSet::noted() const {
  const std::lock_guard lock(mutex_);
  return noted_;
}

void ReadSet::note_outset() {
  std::unique_lock lock(mutex_);
  if (noted_.outset->tick > 0) return;
  lock.unlock();
  auto now = Outset::now();
  lock.lock();
  if (noted_.outset->tick == 0) noted_.outset = std::move(now);
}

void ReadSet::note_read(const All& sets, const Sources& sources) {
  std::set<detail::Slot> unclaimed;
  for (const auto& set : sets) {
    const std::lock_guard lock(set->mutex_);
    for (const Sources::Handle& array : sources.arrays)
      if (!set->noted_.arrays.contains(array)) unclaimed.insert(array.slot);
  }
  const Unwritten claim = unwritten_from_now({unclaimed.begin(), unclaimed.end()});
  for (const auto& set : sets) {
    const std::lock_guard lock(set->mutex_);
    Noted& noted = set->noted_;
    for (std::shared_ptr<Origin> origin : sources.origins) {
      while (origin->is_waived && origin->next) origin = origin->next;
      noted.origins.insert(origin);
    }
    noted.is_confirmed &= sources.origins.empty();
    for (const Reads& reads : sources.earlier) {
      if (!noted.earlier.insert(reads).second) continue;
      const bool is_first = noted.latest.empty() && !noted.has_own_snapshots;
      noted.begin_read();
      noted.latest = *reads;
      if (!is_first) noted.begin_read();  // They came before the other claims.
    }
    if (sources.arrays.empty()) continue;
    noted.begin_read();
    if (claim) noted.latest = {claim};
    noted.arrays.insert(sources.arrays.begin(), sources.arrays.end());
  }
}

std::shared_ptr<ReadSet::Snapshot> ReadSet::shared_snapshot() {
  if (!shares_snapshot_) return nullptr;
  const std::lock_guard taking(taking_snapshot_);
  std::unique_lock lock(mutex_);
  if (snapshot_ || has_ended_) return snapshot_;
  lock.unlock();
  auto taken = std::make_shared<Snapshot>(program(kChecking));
  lock.lock();
  if (!has_ended_) snapshot_ = taken;
  return taken;
}

ReadSet::Get ReadSet::note_boxes(const All& sets, const Sources::Handle& array) {
  const std::shared_ptr<Snapshot> snapshot = sets.front()->shared_snapshot();
  const Unwritten claim = snapshot ? snapshot->claim_on(array.slot) : nullptr;
  if (!claim) {
    note_read(sets, {{array}});
    return nullptr;
  }
  for (const auto& set : sets) {
    const std::lock_guard lock(set->mutex_);
    Noted& noted = set->noted_;
    noted.is_confirmed = false;
    const bool is_only_snapshot = set == sets.front() && !noted.has_own_snapshots;
    // Another read's claim on the array may be younger than the snapshot.
    const auto is_same = [&](const Unwritten& other) {
      return other->since == claim->since && other->blocks.contains(array.id);
    };
    if (std::ranges::none_of(is_only_snapshot ? noted.latest : noted.others, is_same))
      noted.latest.push_back(claim);
    noted.arrays.insert(array);
    if (!is_only_snapshot) noted.begin_read();
  }
  return std::bind_front(&Snapshot::get, snapshot, array.slot);
}

void ReadSet::note_name(const std::string& name, const std::optional<Record>& record) {
  const std::lock_guard lock(mutex_);
  noted_.see(noted_.premises.names, name,
             record ? catalog::fingerprint_of(*record) : catalog::kNoArray,
             catalog::name_has_changed(name));
}

void ReadSet::note_listing(const std::string& prefix, const std::vector<std::string>& names) {
  const std::lock_guard lock(mutex_);
  noted_.see(noted_.premises.listings, prefix, catalog::fingerprint_of(names),
             catalog::listing_has_changed(prefix));
}

void ReadSet::note_target(const Record& record) {
  const std::lock_guard lock(mutex_);
  noted_.targets[record.id] = record.name;
}

void ReadSet::confirm() {
  const Noted all = noted();
  if (all.is_confirmed) return;
  check(kChecking, all.conflict);
  check(kChecking, validate_origins(all.claims_of_origins()));
  check(kChecking, validate_all(all.others));
  all.check_origins_meet();
  const catalog::Premises premises = with_arrays(all.premises, joined(all.others, all.latest));
  check(kChecking, validate_all(premises.arrays.size() > 1 ? premises : all.premises));
  const std::lock_guard lock(mutex_);
  noted_.is_confirmed = true;
}

void ReadSet::fix_instant() {
  std::unique_lock lock(mutex_);
  noted_.begin_read();
  snapshot_ = nullptr;
  lock.unlock();
  shared_snapshot();
  confirm();
  lock.lock();
  noted_.latest = std::exchange(noted_.others, {});
  noted_.has_own_snapshots = false;
}

void ReadSet::explain_failure() const {
  const Noted all = noted();
  check(kChecking, all.conflict);
  Status status;
  try {
    const bool has_looked = !all.premises.names.empty() || !all.premises.listings.empty();
    if ((!has_looked && all.others.empty()) || !does_catalog_answer()) return;
    status = validate_all(all.premises);
    if (status.ok()) status = validate_all(all.others);
  } catch (const Error&) {  // The failure itself says more.
  }
  if (status.code == Code::kConflict) raise(kChecking, status);
}

Reads ReadSet::reads() const {
  const Noted all = noted();
  return std::make_shared<std::vector<Unwritten>>(joined(all.others, all.latest));
}

Origins ReadSet::origins() const {
  const Noted all = noted();
  Origins origins;
  for (const Sources::Handle& array : all.arrays) {
    std::vector<Unwritten> claims;
    for (const Unwritten& claim : joined(all.others, all.latest)) {
      if (const auto own = claim->blocks.find(array.id); own != claim->blocks.end())
        claims.push_back(
            std::make_shared<store::Unchanged>(store::Unchanged{claim->since, {*own}, claim->own}));
    }
    origins.emplace(new Origin{array, std::move(claims), all.outset});
  }
  return origins;
}

std::pair<Unwritten, catalog::Premises> ReadSet::conditions() {
  std::unique_lock lock(mutex_);
  const Noted all = noted_;
  // A user who may only read an array can't keep its writers out for long. A save would then never
  // end, so it takes effect as of its snapshot.
  const bool is_of_snapshot = locks_ && locks_->brief;
  lock.unlock();
  check(kChecking, all.conflict);
  bool reads_target = false;
  for (const Sources::Handle& array : all.arrays) {
    const auto target = all.targets.find(array.id);
    if (target == all.targets.end()) continue;
    reads_target = true;
    // The new array's labels come from the handle, however long ago that was opened.
    if (all.premises.names.at(target->second) != array.description)
      raise(kChecking, catalog::name_has_changed(target->second));
  }
  for (const auto& origin : all.origins) {
    for (const auto& [id, name] : all.targets) {
      const bool is_replaced = id == origin->array.id || name == origin->array.name;
      if (is_replaced && !origin->is_waived &&
          all.premises.names.at(name) != origin->array.description)
        raise(kChecking, origin_has_changed());
    }
  }
  std::vector<Unwritten> claims = all.claims_of_origins(all.targets);
  check(kChecking, validate_origins(claims));
  all.check_origins_meet();
  claims = joined(std::move(claims), all.others);
  if (!is_of_snapshot || reads_target) claims = joined(std::move(claims), all.latest);
  const auto merged = std::make_shared<store::Unchanged>();
  for (const Unwritten& claim : claims) merge_claim(*merged, *claim);
  if (claims.size() > 1) check(kChecking, validate_all(claims));
  return {merged, with_arrays(all.premises, claims)};
}

void ReadSet::guard_open_step() {
  const std::lock_guard lock(mutex_);
  const auto claims =
      joined(noted_.claims_of_origins(),
             locks_ && locks_->brief ? noted_.others : joined(noted_.others, noted_.latest));
  // They are older than the step's snapshot, so their indices hide no change from the step itself.
  open_step()->before_commit([claims, self = shared_from_this()](store::Commit& commit) -> Status {
    for (const Unwritten& claim : claims) merge_claim(commit.reads, *claim);
    Status status = validate_all(claims);
    if (status.code != Code::kConflict) return status;
    const std::lock_guard again(self->mutex_);
    self->noted_.conflict = status;
    return {Code::kRuledOut, status.message};  // No more tries.
  });
}

std::shared_ptr<ReadSet> ReadSet::for_next_try() {
  unlock();
  const Noted all = noted();
  loops::Program& running = program(kChecking);
  loops::Reach reach;
  loops::Locked locked{.may_be_brief = true};
  for (const Sources::Handle& array : all.arrays) {
    const auto& known = reach.fixed[array.slot] = running.arrays.find(array.slot);
    if (!known || all.targets.contains(array.id)) return nullptr;
    locked.arrays.insert(array.id);
  }
  const auto holds = [](const Reads& reads) { return validate_all(*reads).ok(); };
  if (all.arrays.empty() || !std::ranges::all_of(all.earlier, holds) ||
      !validate_all(all.claims_of_origins(all.targets)).ok() || !validate_all(all.premises).ok())
    return nullptr;
  Result<loops::Basis> basis = loops::take_basis(running, reach, locked, {}, false);
  if (basis.code() == Code::kNotFound) return nullptr;
  const auto next = std::make_shared<ReadSet>(shares_snapshot_);
  next->noted_.premises = all.premises;
  next->locks_ = std::make_shared<loops::HeldLocks>(
      checked("locking a computation's arrays", std::move(basis)).locks);
  const std::lock_guard lock(mutex_);
  if (!has_ended_) next_ = next;
  return next_;
}

void ReadSet::unlock() {
  const std::lock_guard lock(mutex_);
  locks_ = nullptr;
}

void ReadSet::end() {
  const std::lock_guard lock(mutex_);
  has_ended_ = true;
  locks_ = nullptr;
  snapshot_ = nullptr;
  if (next_) next_->end();
}

}  // namespace tarn::library
