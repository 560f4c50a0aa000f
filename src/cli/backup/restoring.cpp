// Restores a backup. The nodes fill pending arrays, and one edit then gives those their names.
#include "base/layout/layout.hpp"
#include "cli/backup/choosing.hpp"
#include "cli/backup/jobs.hpp"
#include "cli/backup/shelf.hpp"
#include "cli/survey.hpp"
#include "store/catalog/directory.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/calls.hpp"

namespace tarn::cli {
namespace {

// Runs `start(k, done)` for each k below `count`, many at a time.
template <class Start>
Status in_batches(StoreConnection& store, std::size_t count, Start start) {
  constexpr std::size_t kAtOnce = 32;
  for (std::size_t first = 0; first < count; first += kAtOnce) {
    const std::size_t end = std::min(first + kAtOnce, count);
    const auto batch = store.connection().await([&](const Done<>& done) {
      const auto one_done = catalog::gather(
          end - first, [done](const Status& status) { done(catalog::result_of(status)); });
      for (std::size_t k = first; k < end; ++k)
        start(k, [one_done](const auto& result) { one_done(result.status()); });
    });
    if (!batch.ok()) return batch.status();
  }
  return {};
}

// A pending array's name starts with this, which says which array it is to become.
constexpr std::size_t kRandomDigits = 2;
std::string pending_stem(const std::string& name) {
  return fmt::format("{}{:010x}", catalog::kRestoringPrefix,
                     storage::checksum_of(std::as_bytes(std::span(name))) >> 24);
}

bool has_keys(const catalog::ClusterMap& map) {
  return std::ranges::any_of(map.users, [](const auto& user) { return !user.second.revoked; });
}

class RestoreRun {
 public:
  RestoreRun(Crew& crew, const backup::Manifest& manifest, Selection selection)
      : crew_(crew), store_(crew.store()), manifest_(manifest), selection_(std::move(selection)) {}

  Status run() {
    for (const auto step : {&RestoreRun::choose, &RestoreRun::remove_leftovers, &RestoreRun::create,
                            &RestoreRun::fill, &RestoreRun::freeze_tags,
                            &RestoreRun::check_users_again, &RestoreRun::reinstate}) {
      Status status = (this->*step)();
      if (status.ok()) continue;
      if (step == &RestoreRun::reinstate && status.code == Code::kOutcomeUnknown)
        return reworded(status, "{}. Either all arrays were restored, or none", status.message);
      if (status.code != Code::kNoMajority && status.code != Code::kUnreachable) {
        std::ignore = remove(pending_);
      }
      return reworded(status, "{}. No array was restored", status.message);
    }
    return {};
  }

  const Arrays& chosen() const { return chosen_; }
  std::size_t shares_left_out() const { return shares_left_out_; }

 private:
  store::Client& client() { return store_.client(); }

  Status choose_jobs(const Arrays& present) {
    const auto records = store_.ask<catalog::JobRecords>(&store::Client::list_jobs);
    if (!records.ok()) return records.status();
    std::set<std::string> taken;
    for (const catalog::ArrayInfo& array : present) taken.insert(array.name);
    return jobs_.choose(records->jobs, taken, selection_);
  }

  Status choose() {
    const auto present = store_.ask<Arrays>(&store::Client::list, std::string());
    if (!present.ok()) return present.status();
    if (Status status = choose_jobs(*present); !status.ok()) return status;
    auto chosen = choose_arrays(manifest_.contents.arrays, selection_,
                                [this] { return crew_.loop().random(); });
    if (!chosen.ok()) return chosen.status();
    chosen_ = std::move(*chosen);
    if (Status free = check_names_are_free(*present); !free.ok()) return free;
    if (Status status = check_users(*present); !status.ok()) return status;
    for (catalog::ArrayInfo& array : chosen_)
      if (!selection_.with_shares) shares_left_out_ += std::exchange(array.shares, {}).size();
    return lay_out(chosen_, *present, store_.map());
  }

  Status check_names_are_free(const Arrays& present) const {
    if (selection_.names.empty() &&
        !std::ranges::all_of(present, catalog::is_coordinates, &catalog::ArrayInfo::name)) {
      return fault(Code::kExists,
                   "the cluster has {}, and a whole backup goes only into one that has none. Name "
                   "the arrays or prefixes to restore",
                   count_of(backup::count_arrays(present)));
    }
    for (const catalog::ArrayInfo& array : chosen_) {
      if (!std::ranges::binary_search(present, array.name, {}, &catalog::ArrayInfo::name)) continue;
      return fault(Code::kExists, "\"{}\" exists already. {}", array.name,
                   selection_.jobs.empty() && selection_.job_prefixes.empty()
                       ? "Give another name with --as"
                       : "To take a job back, first remove or rename all its arrays");
    }
    return {};
  }

  // Those of an interrupted restore would take room for some minutes.
  Status remove_leftovers() {
    auto left = store_.ask<Arrays>(&store::Client::list, std::string(catalog::kRestoringPrefix));
    if (!left.ok()) return left.status();
    std::set<std::string> stems;
    for (const catalog::ArrayInfo& array : chosen_) stems.insert(pending_stem(array.name));
    std::erase_if(*left, [&](const catalog::ArrayInfo& array) {
      return !selection_.names.empty() &&
             !stems.contains(array.name.substr(0, array.name.size() - kRandomDigits));
    });
    return remove(*left);
  }

  Status remove(const Arrays& arrays) {
    return in_batches(store_, arrays.size(),
                      [&](std::size_t k, auto done) { client().remove(arrays[k].name, done); });
  }

  std::string pending_name(const std::string& name) {
    return fmt::format("{}{:02x}", pending_stem(name), crew_.loop().random() >> 56);
  }

  Status create() {
    constexpr Duration kRenewEvery = std::chrono::minutes(2);
    std::vector<std::string> names;
    for (const catalog::ArrayInfo& array : chosen_) {
      catalog::ArrayInfo& pending = pending_.emplace_back(
          catalog::ArrayInfo{.name = names.emplace_back(pending_name(array.name)),
                             .type = array.type,
                             .layout = array.layout,
                             .attributes = array.attributes});
      if (catalog::is_coordinates(catalog::reference_in(array.attributes)))
        pending.attributes.erase(catalog::kCoordinatesKey);
    }
    crew_.repeat(kRenewEvery, [&store = store_, names] {
      for (const std::string& name : names)
        store.client().set_attributes({name}, [](const Result<Nothing>&) {});
    });
    return in_batches(store_, pending_.size(), [this](std::size_t k, auto done) {
      client().create(pending_[k], [this, k, done](const Result<catalog::ArrayInfo>& created) {
        if (created.ok()) pending_[k].id = created->id;
        done(created);
      });
    });
  }

  Status fill() {
    constexpr std::size_t kOrdersForEachNode = 4;
    std::map<ArrayId, backup::order::Load::Target> targets;
    for (std::size_t k = 0; k < chosen_.size(); ++k)
      targets[chosen_[k].id] = {pending_[k].id, pending_[k].type, pending_[k].layout};
    const Buffer shared = wire::encode_flat(targets);
    std::vector<backup::order::Load> orders;
    // Patches take memory, so far fewer groups can't be given all that the original had.
    const bool folds = manifest_.indices.size() > 2 * std::size_t{store_.map().last_tier().count};
    const auto& spread = manifest_.contents.spread.groups;
    for (const auto& [group, index] : manifest_.indices) {
      const auto lies_there = [&, group = group](const catalog::ArrayInfo& array) {
        return !spread.contains(array.id) || spread.at(array.id).contains(number(group));
      };
      if (std::ranges::none_of(chosen_, lies_there)) continue;
      const auto stride = static_cast<std::uint32_t>(
          (kOrdersForEachNode * store_.map().members.size() - 1) / manifest_.indices.size() + 1);
      for (std::uint32_t first = 0; first < stride; ++first)
        orders.push_back({index, first, stride, shared, folds});
    }
    return crew_.run_all(orders, "Restoring").status();
  }

  Status freeze_tags() {
    std::vector<ArrayId> tags;
    for (std::size_t k = 0; k < chosen_.size(); ++k)
      if (chosen_[k].standing.is_tag) tags.push_back(pending_[k].id);
    if (tags.empty()) return {};
    const catalog::GroupRange tier = store_.map().last_tier();
    const Status status = in_batches(store_, tier.count, [&](std::size_t k, const auto& done) {
      client().cluster().call(blocks::Freeze{static_cast<GroupId>(tier.first + k), tags}, done);
    });
    return status.code == Code::kSplit ? freeze_tags() : status;
  }

  std::map<std::string, catalog::User> users_needed() const {
    std::set<std::string> named;
    for (const catalog::ArrayInfo& array : chosen_) {
      named.insert(array.owner);
      for (const auto& [user, right] : array.shares) named.insert(user);
    }
    auto users = manifest_.contents.users;
    if (!selection_.names.empty())
      std::erase_if(users, [&](const auto& user) { return !named.contains(user.first); });
    return users;
  }

  Status check_users(const Arrays& present) const {
    if (selection_.with_shares && has_keys(store_.map())) {
      return fault(Code::kDenied,
                   "--with-shares is only for a cluster in which no user has a key yet, as owners "
                   "may have stopped shares since the backup");
    }
    return check_quotas(chosen_, present, store_.map());
  }

  // Hours may have passed.
  Status check_users_again() {
    const auto present = store_.ask<Arrays>(&store::Client::list, std::string());
    if (!present.ok()) return present.status();
    const auto fresh = store_.ask(&store::Client::refresh_map);
    return fresh.ok() ? check_users(*present) : fresh.status();
  }

  Status reinstate() {
    constexpr std::size_t kBytesInEdit = std::size_t{1} << 20;
    const ArrayId keeper = pending_.empty() ? ArrayId{} : pending_.front().id;
    catalog::Reinstate edit{.parts = {.only_notes = true}, .jobs = {keeper}};
    RangeSet noted;
    std::size_t bytes = 0;
    for (std::size_t k = 0; k < chosen_.size(); ++k) {
      const catalog::ArrayInfo& array = chosen_[k];
      catalog::Reinstate::Array wanted{pending_[k].name, array.name, array.owner, array.shares};
      if (catalog::is_coordinates(catalog::reference_in(array.attributes)))
        wanted.coordinates = catalog::reference_in(array.attributes);
      wanted.is_tag = array.standing.is_tag;
      bytes += size_of(wire::encode(wanted));
      edit.arrays.push_back(std::move(wanted));
      noted.add(number(pending_[k].id));
      if (bytes < kBytesInEdit && k + 1 < chosen_.size()) continue;
      if (Status sent = send(edit); !sent.ok()) return sent;
      edit.arrays.clear();
      bytes = 0;
    }
    std::map<ArrayId, ArrayId> restored;
    for (std::size_t k = 0; k < chosen_.size(); ++k) restored[chosen_[k].id] = pending_[k].id;
    const catalog::RestoredJobs jobs = jobs_.for_arrays(restored, selection_);
    for (const auto kind : {&catalog::RestoredJobs::taken_back, &catalog::RestoredJobs::brought}) {
      for (catalog::JobRecords& part : (jobs.*kind).in_parts(kBytesInEdit)) {
        (edit.jobs.part = {}).*kind = std::move(part);
        if (Status sent = send(edit); !sent.ok()) return sent;
      }
    }
    return send({.parts = {.noted = std::move(noted), .users = users_needed()},
                 .jobs = {keeper, {.is_aside = jobs.is_aside}}});
  }

  Status send(const catalog::Reinstate& edit) {
    return store_.connection()
        .await<catalog::Outcome>([&](auto done) { client().calls().edit(edit, std::move(done)); })
        .status();
  }

  Crew& crew_;
  StoreConnection& store_;
  const backup::Manifest& manifest_;
  Selection selection_;
  JobChoice jobs_{manifest_.contents, manifest_.format.version};
  Arrays chosen_;
  Arrays pending_;  // One for each of those.
  std::size_t shares_left_out_ = 0;
};

}  // namespace

Status restore_backup(Crew& crew, const Selection& selection) {
  const Result<Shelf> shelf = Shelf::find(crew, selection.backup);
  if (!shelf.ok()) return shelf.status();
  const bool is_whole =
      selection.names.empty() && selection.jobs.empty() && selection.job_prefixes.empty();
  const auto wanted = selection.backup ? *selection.backup : shelf->usual(is_whole);
  if (!wanted.ok()) return wanted.status();
  const backup::Number number = *wanted;
  const auto manifest = read_manifest(crew, number);
  if (!manifest.ok()) return manifest.status();
  RestoreRun restore(crew, *manifest, selection);
  if (Status status = restore.run(); !status.ok()) return status;
  // The folder may be read-only. Without the note, a later restore only asks which backup is meant.
  const std::optional<backup::Author> author = shelf->backups().at(number).author;
  if (is_whole && author && author != shelf->self())
    std::ignore = crew.run(backup::order::NoteHeir{{shelf->newest().at(*author), shelf->self()}});
  fmt::print("Restored {} from backup {}, as of {}.\n",
             count_of(backup::count_arrays(restore.chosen())), number, time_of(*manifest));
  const bool is_new_cluster = !has_keys(crew.store().map());
  if (const std::size_t shares = restore.shares_left_out(); shares > 0) {
    fmt::print(
        "Left out {} share{}, which may have been stopped since. Each array is private until its "
        "owner runs `tarn share`.\n",
        shares, shares == 1 ? "" : "s");
    if (is_new_cluster)
      fmt::print(
          "To have them all back, restore with --with-shares instead, before any user has a "
          "key.\n");
  }
  if (is_new_cluster && !manifest->contents.users.empty())
    fmt::print("Each user needs a key from `tarn user key`.\n");
  return {};
}

}  // namespace tarn::cli
