#include "backup/folder.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <random>
#include <thread>

#include "backup/files.hpp"

namespace tarn::backup {
namespace {

namespace fs = std::filesystem;

constexpr const char* kManifests = "manifests";
constexpr const char* kData = "data";
constexpr const char* kPulse = "pulse";

std::uint64_t new_token() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

std::string name_of_backup(Number backup) { return fmt::format("{:06}", backup); }

// 0 unless it is named as a backup is.
Number number_of(const os::Path& path) {
  const std::string name = path.filename();
  Number backup = 0;
  std::from_chars(name.data(), name.data() + name.size(), backup);
  return name == name_of_backup(backup) ? backup : 0;
}

template <class T>
Result<T> naming(const os::Path& file, Result<T> result) {
  if (result.ok()) return result;
  return fault(Code::kCorrupt, "{} {}", file.string(), result.status().message);
}

Status missing_file(const os::Path& file) {
  return fault(Code::kCorrupt, "{} is missing", file.string());
}

Result<Blobs> read_blobs(const os::Path& file) {
  const Result<Buffer> bytes = read_whole_file(file);
  if (bytes.code() == Code::kNotFound) return missing_file(file);
  if (!bytes.ok()) return bytes.status();
  return naming(file, decode_file(*bytes));
}

// Deletes all below `folder` but `needed`, and the folder too if that empties it.
Status sweep(const os::Path& folder, const std::set<os::Path>& needed, std::uint64_t& freed) {
  const auto entries = entries_of(folder);
  if (!entries.ok()) return entries.status();
  std::error_code error;
  for (const fs::directory_entry& entry : *entries) {
    if (needed.contains(entry.path())) continue;
    if (entry.is_directory(error)) {
      if (entry.is_symlink(error)) continue;
      if (Status swept = sweep(entry.path(), needed, freed); !swept.ok()) return swept;
      continue;
    }
    if (const std::uint64_t bytes = entry.file_size(error); !error) freed += bytes;
    fs::remove(entry.path(), error);
    if (error) return os::system_fault(error.value(), "delete " + entry.path().string());
  }
  ::rmdir(folder.c_str());
  return {};
}

}  // namespace

os::Path Folder::manifest_of(Number backup) const {
  return root_ / kManifests / name_of_backup(backup);
}

os::Path Folder::data_of(Number backup) const { return root_ / kData / name_of_backup(backup); }

os::Path Folder::claim_of(const order::Attempt& attempt) const {
  return data_of(attempt.number) / fmt::format("by-{:016x}", attempt.token);
}

os::Path Folder::path_of(const FileId& file) const {
  return data_of(file.backup) / fmt::format("{}/{:016x}", number(file.group), file.token);
}

Result<order::Survey::Reply> Folder::survey(bool takes_pulse) const {
  order::Survey::Reply found;
  const auto begun = entries_of(root_ / kData);
  if (!begun.ok()) return begun.status();
  const auto settled = entries_of(root_ / kManifests);
  if (!settled.ok()) return settled.status();
  for (const fs::directory_entry& entry : *settled) {
    std::error_code error;
    const Number backup = number_of(entry.path());
    if (backup != 0 && !entry.is_directory(error)) found.complete.insert(backup);
    found.last = std::max(found.last, backup);
  }
  const Number last_settled = found.last;
  for (const fs::directory_entry& entry : *begun)
    found.last = std::max(found.last, number_of(entry.path()));
  found.is_running = takes_pulse && found.last > last_settled && has_pulse(found.last);
  return found;
}

// A wrong "no" only makes that backup fail. One beat may have been sent just before it was killed.
bool Folder::has_pulse(Number backup) const {
  constexpr int kLooks = 40;
  const auto look = [&] {
    const auto beat = os::read_tail(data_of(backup) / kPulse, 64);
    return beat.ok() ? *beat : "";
  };
  std::set<std::string> beats{look()};
  std::error_code error;
  for (int k = 0; k < kLooks; ++k) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    beats.insert(look());
    if (beats.size() > 2 || fs::is_regular_file(manifest_of(backup), error)) return true;
  }
  return false;
}

Status Folder::pulse(const order::Attempt& attempt) const {
  const auto file = os::open(data_of(attempt.number) / kPulse, O_WRONLY | O_CREAT);
  return file.ok() ? os::write_all(*file, fmt::format("{:016x}\n", new_token())) : file.status();
}

Result<bool> Folder::settle(Number backup) const {
  if (Status made = make_subfolder(manifest_of(backup)); !made.ok()) return made;
  std::error_code error;
  return !fs::is_directory(manifest_of(backup), error);
}

Result<std::set<Number>> Folder::begin(const order::Attempt& attempt) const {
  if (Status made = os::make_folder(root_); !made.ok()) return made;
  auto others = entries_of(root_);
  if (!others.ok()) return others.status();
  std::erase_if(*others, [](const auto& entry) { return entry.path().filename() == "lost+found"; });
  std::error_code error;
  if (!others->empty() && !fs::exists(root_ / kManifests, error))
    return fault(Code::kInvalid, "{} is neither empty nor a folder of backups", root_.string());

  // A folder that is not empty can't be replaced, so one rename takes the number and says for whom.
  const os::Path draft = root_ / kData / fmt::format("new-{:016x}", new_token());
  for (const os::Path& folder :
       {root_ / kManifests, root_ / kData, draft, draft / claim_of(attempt).filename()}) {
    if (Status made = make_subfolder(folder); !made.ok()) return made;
  }
  const Status settled = attempt.number > 1 ? settle(attempt.number - 1).status() : Status{};
  if (settled.ok()) fs::rename(draft, data_of(attempt.number), error);
  fs::remove_all(draft, error);
  if (!settled.ok()) return settled;
  if (!check_begun(attempt).ok())
    return fault(Code::kConflict, "another backup has just begun in {}", root_.string());
  if (Status synced = sync_folder(root_ / kData); !synced.ok()) return synced;
  auto found = survey(false);
  if (!found.ok()) return found.status();
  return std::move(found->complete);
}

Status Folder::check_begun(const order::Attempt& attempt) const {
  std::error_code error;
  if (fs::is_directory(manifest_of(attempt.number), error)) {
    return fault(Code::kConflict,
                 "backup {} was taken for an interrupted one, and another command has ended it",
                 attempt.number);
  }
  if (fs::exists(claim_of(attempt), error)) return {};
  return fault(Code::kInvalid,
               "it can't see {}, which another node has just made. All nodes must share the "
               "folder, at the same path and with the same user ID",
               claim_of(attempt).string());
}

Status Folder::finish(const order::Attempt& attempt, const Blobs& manifest) const {
  if (Status begun = check_begun(attempt); !begun.ok()) return begun;
  const os::Path draft = data_of(attempt.number) / fmt::format("manifest-{:016x}", new_token());
  if (Status written = write_new_file(draft, encode_file(manifest)); !written.ok()) return written;
  std::error_code error;
  fs::rename(draft, manifest_of(attempt.number), error);
  if (error)
    return os::system_fault(error.value(), "write " + manifest_of(attempt.number).string());
  return sync_folder(root_ / kManifests);
}

Status Folder::give_up(const order::Attempt& attempt) const {
  const Result<bool> is_complete = settle(attempt.number);
  if (!is_complete.ok() || *is_complete) return is_complete.status();
  std::uint64_t freed = 0;
  return sweep(data_of(attempt.number), {}, freed);
}

// A backup that is running has a higher number, and borrows only from the newest complete one.
Result<std::uint64_t> Folder::prune(const order::Prune& order) const {
  if (const Result<bool> settled = settle(order.through); !settled.ok()) return settled.status();
  auto found = survey(false);
  if (!found.ok()) return found.status();
  std::erase_if(found->complete, [&](Number backup) {
    return backup > order.through || order.removed.contains(backup);
  });
  if (found->complete != order.kept)
    return fault(Code::kConflict, "the backups have changed meanwhile. Run it again");
  for (const Number backup : order.removed) {
    std::error_code error;
    fs::remove(manifest_of(backup), error);
    if (error) return os::system_fault(error.value(), "delete " + manifest_of(backup).string());
  }
  if (Status synced = sync_folder(root_ / kManifests); !synced.ok()) return synced;

  std::set<os::Path> needed;
  for (const FileId& file : order.needed) needed.insert(path_of(file));
  const auto begun = entries_of(root_ / kData);
  if (!begun.ok()) return begun.status();
  std::uint64_t freed = 0;
  for (const fs::directory_entry& entry : *begun) {
    const Number backup = number_of(entry.path());
    if (backup == 0 || backup > order.through) continue;
    if (Status swept = sweep(entry.path(), needed, freed); !swept.ok()) return swept;
  }
  return freed;
}

Result<FileId> Folder::write(Number backup, GroupId group, const Blobs& blobs) const {
  const Payload contents = encode_file(blobs);
  const FileId file{backup, group, new_token(), size_of(contents), digest_of(blobs)};
  const os::Path path = path_of(file);
  Status status = make_subfolder(path.parent_path());
  if (status.ok()) status = write_new_file(path, contents);
  if (status.ok()) status = sync_folder(path.parent_path());
  if (!status.ok()) return Status{Code::kIo, status.message};
  return file;
}

Result<Manifest> Folder::read_manifest(Number backup) const {
  const Result<Blobs> blobs = read_blobs(manifest_of(backup));
  if (!blobs.ok()) return blobs.status();
  return naming(manifest_of(backup), decode_manifest(*blobs));
}

Result<BlockIndex> Folder::read_index(const FileId& file) const {
  const Result<Blobs> blobs = read(file);
  if (!blobs.ok()) return blobs.status();
  return naming(path_of(file), decode_index(*blobs));
}

Result<Blobs> Folder::read(const FileId& file, const std::vector<std::uint32_t>& positions) const {
  Result<Blobs> all = read_blobs(path_of(file));
  if (!all.ok()) return all;
  bool is_whole = digest_of(*all) == file.digest;
  Blobs wanted = positions.empty() ? *all : Blobs{};
  for (const std::uint32_t position : positions) {
    is_whole = is_whole && position < all->size();
    if (is_whole) wanted.push_back((*all)[position]);
  }
  if (is_whole && std::ranges::all_of(wanted, &storage::Blob::intact)) return wanted;
  return naming<Blobs>(path_of(file), damaged());
}

Status Folder::check_size(const FileId& file) const {
  std::error_code error;
  const std::uint64_t bytes = fs::file_size(path_of(file), error);
  if (error == std::errc::no_such_file_or_directory) return missing_file(path_of(file));
  if (error) return os::system_fault(error.value(), "find " + path_of(file).string());
  return bytes == file.bytes ? Status{} : naming<Nothing>(path_of(file), damaged()).status();
}

}  // namespace tarn::backup
