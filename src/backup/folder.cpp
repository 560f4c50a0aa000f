#include "backup/folder.hpp"

#include <thread>

#include "backup/paths.hpp"

namespace tarn::backup {
namespace {

// From this format on, each file that many arrays depend on is written twice.
constexpr std::uint32_t kFormatWithTwins = 4;

template <class T>
Result<T> naming(const std::string& file, Result<T> result) {
  if (result.ok()) return result;
  return reworded(result.status(), "{} {}", file, result.status().message);
}

Status unshared(const std::string& what) {
  return fault(Code::kInvalid,
               "{}. All nodes must share the folder, at the same path and with the same user ID, "
               "and it must stay mounted",
               what);
}

std::string heir_prefix(Number backup) { return name_of_backup(backup) + '-'; }

Status of_another() { return fault(Code::kCorrupt, "is the manifest of another backup"); }

bool is_intact(const File& file) { return std::ranges::all_of(file.blobs, &storage::Blob::intact); }

// A backup writes all parts of its catalog itself, and borrows only from earlier ones.
bool can_be_of(const Manifest& manifest, Number backup) {
  return std::ranges::all_of(manifest.later.parts,
                             [&](const FileId& part) { return part.backup == backup; }) &&
         std::ranges::all_of(manifest.indices,
                             [&](const auto& index) { return index.second.backup <= backup; });
}

}  // namespace

Result<Folder> Folder::open(const os::Path& root, std::uint64_t identity) {
  const Status other = unshared(root.string() + " is not the folder in which the command began");
  Result<Tree> tree = Tree::open(root);
  if (!tree.ok()) return identity != 0 && tree.code() == Code::kNotFound ? other : tree.status();
  Folder folder(std::move(*tree));
  if (identity == 0) return folder;
  const Result<std::uint64_t> found = folder.identity();
  if (!found.ok()) return found.status();
  if (*found != identity) return other;
  return folder;
}

Result<std::uint64_t> Folder::identity() const {
  const auto marks = tree_.entries_of(kIdentity);
  if (!marks.ok()) return marks.status();
  std::uint64_t identity = 0;
  for (const Tree::Entry& mark : *marks) identity ^= token_in(mark.path).value_or(0);
  return identity;
}

// A folder with no identity must be of format 1, or have nothing in it yet.
Status Folder::check_unmarked() const {
  bool is_empty = true;
  for (std::vector<os::Path> folders{""}; !folders.empty();) {
    const os::Path folder = std::move(folders.back());
    folders.pop_back();
    const auto entries = tree_.entries_of(folder);
    if (!entries.ok()) return entries.status();
    for (const auto& [path, is_folder] : *entries) {
      const bool is_usual = path == kManifests || path == kData || path == kIdentity;
      is_empty = is_empty && (is_usual || path == "lost+found");
      if (folder.empty() && !is_usual) continue;
      if (is_folder && (token_in(path, kClaimPrefix) || token_in(path, kDraftPrefix))) return {};
      if (const auto file = tree_.open_file(path); file.ok() && has_heading(*file)) return {};
      if (is_usual || (is_folder && (number_of(path) != 0 || number_of(folder) != 0)))
        folders.push_back(path);
    }
  }
  if (is_empty) return {};
  return fault(Code::kInvalid, "{} is neither empty nor a folder of backups",
               tree_.root().string());
}

Result<order::Survey::Reply> Folder::survey(bool takes_pulse) const {
  const Result<std::uint64_t> own = identity();
  if (!own.ok()) return own.status();
  if (Status status = *own == 0 ? check_unmarked() : Status{}; !status.ok()) return status;
  order::Survey::Reply found{.identity = *own};
  for (const os::Path folder : {kManifests, kData, kHeirs}) {
    const auto entries = tree_.entries_of(folder);
    if (!entries.ok()) return entries.status();
    for (const auto& [path, is_folder] : *entries) {
      const Number backup = number_of(path);
      found.last = std::max(found.last, backup);
      if (folder == kManifests && backup != 0 && !is_folder) found.complete.insert(backup);
      if (folder != kHeirs) continue;
      const Number after = number_of(path.string().substr(0, path.string().find('-')));
      if (const auto author = token_in(path, heir_prefix(after)))
        found.heirs.push_back({after, Author{*author}});
    }
  }
  if (!takes_pulse || found.complete.contains(found.last)) return found;
  const auto claims = claims_on(found.last);
  if (!claims.ok()) return claims.status();
  found.is_running = !claims->empty() && has_pulse(found.last);
  return found;
}

// A wrong "no" only makes that backup fail. One beat may have been sent just before it was killed.
bool Folder::has_pulse(Number backup) const {
  constexpr int kLooks = 40;
  const auto look = [&] {
    const auto file = tree_.open_file(data_of(backup) / kPulse);
    const auto beat = file.ok() ? file->read(0, 64) : file.status();
    return std::string(beat.ok() ? beat->text() : "");
  };
  std::set<std::string> beats{look()};
  for (int k = 0; k < kLooks; ++k) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    beats.insert(look());
    if (beats.size() > 2 || tree_.open_file(manifest_of(backup)).ok()) return true;
  }
  return false;
}

Status Folder::pulse(const order::Attempt& attempt) const {
  if (Status begun = check_begun(attempt); !begun.ok()) return begun;
  return tree_.overwrite(data_of(attempt.number) / kPulse, with_token("", new_token()) + '\n');
}

Status Folder::plant(const os::Path& path, const os::Path& file, const os::Path& subfolder) const {
  const os::Path draft = os::Path(kData) / with_token(kDraftPrefix, new_token());
  Status status = tree_.make_folder(draft);
  if (status.ok() && !subfolder.empty()) status = tree_.make_folder(draft / subfolder);
  if (status.ok()) status = tree_.write_new_file(draft / file, {});
  if (status.ok()) status = tree_.sync_folder(draft);
  if (status.ok()) status = tree_.rename(draft, path);
  if (!status.ok()) {
    std::ignore = tree_.remove_file(draft / file);
    std::ignore = tree_.remove_folder(draft / subfolder);
    std::ignore = tree_.remove_folder(draft);
  }
  return tree_.has(path) ? tree_.sync_folder(path.parent_path()) : status;
}

Status Folder::give_identity() const {
  for (const char* folder : {kManifests, kData})
    if (Status made = tree_.make_folder(folder); !made.ok()) return made;
  const Result<std::uint64_t> own = identity();
  if (!own.ok() || *own != 0) return own.status();
  std::ignore = tree_.sync_folder("..");  // It may be new. Its parent need not be readable.
  return plant(kIdentity, with_token("", new_token()));
}

// The number may have been chosen long ago, and been used and pruned since.
Result<order::Survey::Reply> Folder::begin(const order::Attempt& attempt) const {
  const Status overtaken =
      fault(Code::kConflict, "another backup has begun in {} meanwhile", tree_.root().string());
  auto found = survey(false);
  if (!found.ok()) return found;
  if (found->last < attempt.number) {
    Status status = give_identity();
    if (status.ok()) status = plant(data_of(attempt.number), kBegun, claim_of(attempt).filename());
    if (!status.ok()) return status;
  }
  if (!check_begun(attempt).ok()) return overtaken;
  if (Status synced = tree_.sync_folder(kData); !synced.ok()) return synced;
  if (Status settled = settle_through(attempt.number - 1); !settled.ok()) return settled;
  found = survey(false);
  if (found.ok() && (found->last != attempt.number || found->complete.contains(attempt.number)))
    return overtaken;
  return found;
}

Status Folder::check_begun(const order::Attempt& attempt) const {
  if (Status found = tree_.find(claim_of(attempt)); found.ok() || found.code == Code::kIo)
    return found;
  if (tree_.has(data_of(attempt.number) / kBegun)) {
    return fault(Code::kConflict,
                 "backup {} was taken for an interrupted one, and another command has ended it",
                 attempt.number);
  }
  return unshared(
      fmt::format("it can't see {}, which this backup has made", tree_.name_of(claim_of(attempt))));
}

Status Folder::finish(const order::Attempt& attempt, const Blobs& manifest) const {
  if (Status begun = check_begun(attempt); !begun.ok()) return begun;
  for (const os::Path& path : {twin_of(attempt.number), manifest_of(attempt.number)}) {
    const os::Path draft = claim_of(attempt) / with_token(kManifestPrefix, new_token());
    Status status = tree_.write_new_file(draft, encode_file(manifest));
    if (status.ok()) status = tree_.rename(draft, path);
    if (status.ok()) status = tree_.sync_folder(path.parent_path());
    if (!status.ok()) return status;
  }
  return {};
}

Status Folder::note_heir(const Heir& heir) const {
  if (!tree_.has(manifest_of(heir.after))) return {};
  if (Status made = tree_.make_folder(kHeirs); !made.ok()) return made;
  return tree_.write_new_file(
      os::Path(kHeirs) / with_token(heir_prefix(heir.after), number(heir.author)), {});
}

Result<FileId> Folder::write(const order::Attempt& attempt, GroupId group,
                             const Blobs& blobs) const {
  if (Status begun = check_begun(attempt); !begun.ok()) return begun;
  const Payload contents = encode_file(blobs);
  const FileId file{attempt.number, group, new_token(), size_of(contents),
                    digest_of(blobs, kFormatVersion)};
  const os::Path path = path_of(file);
  Status status = tree_.make_folder(path.parent_path());
  if (status.ok()) status = tree_.write_new_file(path, contents);
  if (status.ok()) status = tree_.sync_folder(path.parent_path());
  if (!status.ok()) return Status{Code::kIo, status.message};
  return file;
}

Result<FileId> Folder::write_twice(const order::Attempt& attempt, GroupId group,
                                   const Blobs& blobs) const {
  Result<FileId> file = write(attempt, group, blobs);
  if (!file.ok()) return file;
  const os::Path twin = twin_of(*file);
  Status status = tree_.write_new_file(twin, encode_file(blobs));
  if (status.ok()) status = tree_.sync_folder(twin.parent_path());
  if (!status.ok()) return Status{Code::kIo, status.message};
  return file;
}

bool Folder::has_twin(const FileId& file) const { return tree_.has(twin_of(file)); }

Status Folder::check_twins(const FileId& file) const {
  for (const os::Path& path : {path_of(file), twin_of(file)}) {
    const Result<File> read = read_file(path, file.digest);
    if (!read.ok()) return read.status();
    if (!is_intact(*read)) return naming<File>(tree_.name_of(path), damaged()).status();
    if (read->version < kFormatWithTwins) break;
  }
  return {};
}

Result<OpenFile> Folder::open_file(const os::Path& path) const {
  Result<OpenFile> file = tree_.open_file(path);
  if (file.code() != Code::kNotFound) return file;
  return fault(Code::kCorrupt, "{} is missing", tree_.name_of(path));
}

// The twin lies among the backup's own files, so it decides. It may outlast a pruned manifest.
order::ReadManifest::Reply Folder::read_manifest(Number backup) const {
  order::ReadManifest::Reply first = read_manifest(manifest_of(backup), backup);
  order::ReadManifest::Reply twin = read_manifest(twin_of(backup), backup);
  if (!twin.damage.ok() || tree_.find(manifest_of(backup)).code == Code::kNotFound) {
    if (first.manifest.format.version >= kFormatWithTwins) first.flaw = twin.damage;
    return first;
  }
  twin.flaw = first.damage;
  if (std::exchange(twin.checksum, first.checksum) != first.checksum && first.damage.ok())
    twin.flaw = naming<File>(tree_.name_of(manifest_of(backup)), of_another()).status();
  return twin;
}

order::ReadManifest::Reply Folder::read_manifest(const os::Path& path, Number backup) const {
  const Result<OpenFile> opened = open_file(path);
  const Result<Buffer> bytes = opened.ok() ? opened->read_all() : opened.status();
  if (!bytes.ok()) return {.damage = bytes.status()};
  const std::uint64_t checksum = storage::checksum_of(bytes->bytes());
  const Result<File> file = decode_file(*bytes);
  Result<Manifest> manifest =
      naming(opened->name(), file.ok() ? decode_manifest(*file) : file.status());
  if (manifest.ok() && !can_be_of(*manifest, backup))
    manifest = naming<Manifest>(opened->name(), of_another());
  if (!manifest.ok()) return {.checksum = checksum, .damage = manifest.status()};
  return {std::move(*manifest), checksum};
}

Result<File> Folder::read_file(const os::Path& path, std::uint64_t digest) const {
  const Result<OpenFile> opened = open_file(path);
  const Result<Buffer> bytes = opened.ok() ? opened->read_all() : opened.status();
  if (!bytes.ok()) return bytes.status();
  Result<File> decoded = decode_file(*bytes);
  if (decoded.ok() && digest_of(decoded->blobs, decoded->version) == digest) return decoded;
  return naming<File>(opened->name(), damaged());
}

Result<File> Folder::read_either(const FileId& file) const {
  Result<File> first = read_file(path_of(file), file.digest);
  if (first.ok() && is_intact(*first)) return first;
  Result<File> twin = read_file(twin_of(file), file.digest);
  if (!twin.ok()) return !first.ok() && twin.code() == Code::kIo ? twin : first;
  for (std::size_t k = 0; first.ok() && k < twin->blobs.size(); ++k)
    if (!twin->blobs[k].intact()) twin->blobs[k] = first->blobs.at(k);
  return twin;
}

Result<Blobs> Folder::read(const FileId& file) const {
  Result<File> read = read_either(file);
  if (!read.ok()) return read.status();
  if (is_intact(*read)) return std::move(read->blobs);
  return naming<Blobs>(tree_.name_of(path_of(file)), damaged());
}

Result<BlockIndex> Folder::read_index(const FileId& file, const ArrayFilter& wanted) const {
  const Result<File> read = read_either(file);
  if (!read.ok()) return read.status();
  return naming(tree_.name_of(path_of(file)), decode_index(*read, wanted));
}

Result<Pack> Folder::open_pack(const FileId& file) const {
  Result<OpenFile> opened = open_file(path_of(file));
  if (!opened.ok()) return opened.status();
  return Pack(std::move(*opened), file);
}

Status Folder::check(const FileId& file, bool only_size) const {
  if (file.group == kCatalogGroup) return check_twins(file);
  const Result<Pack> pack = open_pack(file);
  if (!pack.ok()) return pack.status();
  return only_size ? pack->check_size() : pack->check();
}

}  // namespace tarn::backup
