// The part of Folder that deletes. A file goes only if both its name and its first bytes are
// Tarn's, and a folder only once it is empty.
#include "backup/folder.hpp"
#include "backup/paths.hpp"

namespace tarn::backup {
namespace {

// One that is empty was about to be written.
bool starts_as_own(const OpenFile& file) { return file.size() == 0 || has_heading(file); }

bool is_a_pulse(const OpenFile& file) {
  const Result<Buffer> beat = file.read(0, 16);
  return file.size() == 17 && beat.ok() && token_in(beat->text());
}

bool is_number(const std::string& name) {
  return name.find_first_not_of("0123456789") == std::string::npos;
}

class Sweep {
 public:
  Sweep(const Tree& tree, std::set<os::Path> needed) : tree_(tree), needed_(std::move(needed)) {}

  // Deletes what Tarn wrote there and is not needed, and the folder too if that empties it.
  Status clear(const os::Path& folder) {
    const auto entries = tree_.entries_of(folder);
    if (!entries.ok()) return entries.status();
    for (const auto& [path, is_folder] : *entries) {
      const bool is_own_folder = folder.parent_path() == kData &&
                                 (is_number(path.filename()) || token_in(path, kClaimPrefix));
      if (needed_.contains(path) || (is_folder && !is_own_folder)) continue;
      if (Status status = is_folder ? clear(path) : remove(path); !status.ok()) return status;
    }
    std::ignore = tree_.remove_folder(folder);
    return {};
  }

  Status remove(const os::Path& path) {
    const os::Path name = path.filename();
    if (!token_in(name) && !token_in(name, kManifestPrefix) && !token_in(name, kTwinPrefix) &&
        name != kTwinOfManifest && name != kPulse && name != kBegun &&
        path != manifest_of(number_of(name)))
      return {};
    {  // NFS only renames a file that is open.
      const Result<OpenFile> file = tree_.open_file(path);
      if (!file.ok() || !(starts_as_own(*file) || (name == kPulse && is_a_pulse(*file)))) return {};
      freed_ += file->size();
    }
    return tree_.remove_file(path);
  }

  std::uint64_t freed() const { return freed_; }

 private:
  const Tree& tree_;
  std::set<os::Path> needed_;
  std::uint64_t freed_ = 0;
};

}  // namespace

Result<std::vector<Tree::Entry>> Folder::claims_on(Number backup) const {
  auto entries = tree_.entries_of(data_of(backup));
  if (!entries.ok()) return entries;
  std::erase_if(*entries, [](const Tree::Entry& entry) {
    return !entry.is_folder || !token_in(entry.path, kClaimPrefix);
  });
  return entries;
}

// If somebody has put a file of their own in it, it stays under the other name.
Status Folder::remove_claim(const os::Path& claim) const {
  if (Status cleared = Sweep(tree_, {}).clear(claim); !cleared.ok()) return cleared;
  if (tree_.remove_folder(claim).ok()) return {};
  const os::Path ended = claim.parent_path() / with_token("ended-", new_token());
  const Status renamed = tree_.rename(claim, ended);
  return renamed.ok() ? Sweep(tree_, {}).clear(ended) : renamed;
}

Status Folder::settle_through(Number last) const {
  const auto begun = tree_.entries_of(kData);
  if (!begun.ok()) return begun.status();
  for (const auto& [path, is_folder] : *begun) {
    const Number backup = number_of(path);
    if (!is_folder || backup == 0 || backup > last) continue;
    const auto claims = claims_on(backup);
    if (!claims.ok()) return claims.status();
    for (const Tree::Entry& claim : *claims)
      if (Status removed = remove_claim(claim.path); !removed.ok()) return removed;
  }
  return {};
}

// A missing manifest may have been pruned, but only once a later backup has begun.
Status Folder::give_up(const order::Attempt& attempt) const {
  if (Status begun = check_begun(attempt); !begun.ok()) return begun;
  if (Status removed = remove_claim(claim_of(attempt)); !removed.ok()) return removed;
  const auto found = survey(false);
  if (!found.ok() || found->complete.contains(attempt.number) || found->last != attempt.number)
    return found.status();
  return Sweep(tree_, {data_of(attempt.number) / kBegun}).clear(data_of(attempt.number));
}

// A copy of the folder has its identity too, but if it has these manifests it needs these files.
Result<order::Survey::Reply> Folder::survey_as_seen(const order::Prune& order) const {
  auto found = survey(false);
  if (!found.ok()) return found;
  std::map<Number, std::uint64_t> kept;
  for (const Number backup : found->complete) {
    const std::uint64_t checksum = read_manifest(backup).checksum;
    if (!order.removed.contains(backup) || order.removed.at(backup) != checksum)
      kept[backup] = checksum;
  }
  if (kept == order.kept && found->last >= order.through) return found;
  return fault(Code::kConflict, "the backups have changed meanwhile. Run it again");
}

// A backup that can still finish has a higher number, and borrows only from its cluster's newest.
Result<std::uint64_t> Folder::prune(const order::Prune& order) const {
  if (const auto found = survey_as_seen(order); !found.ok()) return found.status();
  if (Status settled = settle_through(order.through); !settled.ok()) return settled;
  std::set<os::Path> needed{data_of(order.through) / kBegun};
  for (const FileId& file : order.needed) needed.insert({path_of(file), twin_of(file)});
  for (const auto& [backup, checksum] : order.kept) needed.insert(twin_of(backup));
  Sweep sweep(tree_, std::move(needed));
  for (const auto& [backup, checksum] : order.removed)
    if (Status removed = sweep.remove(manifest_of(backup)); !removed.ok()) return removed;
  Status status = tree_.sync_folder(kManifests);
  if (status.ok() && order.removes_a_newest) status = settle_through(UINT32_MAX);
  if (status.ok()) status = survey_as_seen(order).status();
  if (!status.ok()) return status;

  for (const os::Path folder : {kManifests, kData}) {
    const auto entries = tree_.entries_of(folder);
    if (!entries.ok()) return entries.status();
    for (const auto& [path, is_folder] : *entries) {
      const Number backup = number_of(path);
      const bool is_over = backup == 0 ? token_in(path, kDraftPrefix).has_value()
                                       : backup > order.spared && backup <= order.through;
      if (!is_folder || !is_over || path == manifest_of(order.through)) continue;
      if (Status cleared = sweep.clear(path); !cleared.ok()) return cleared;
    }
  }
  return sweep.freed();
}

}  // namespace tarn::backup
