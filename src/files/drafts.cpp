#include "files/drafts.hpp"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/xattr.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <mutex>
#include <set>

#include "caller/dynamic/array.hpp"
#include "files/labels/variable.hpp"
#include "store/catalog/hidden_names.hpp"

namespace tarn::files {
namespace {

namespace fs = std::filesystem;
using labels::fail;

// An export's draft and the store that it moves aside have the same token after these.
constexpr const char* kDraft = ".partial-";
constexpr const char* kAside = ".old-";

struct Drafts {
  std::mutex mutex;  // Also held while one takes its destination's place.
  std::set<fs::path> folders;
};

// It is never destroyed, as a thread may want it while the process ends.
Drafts& drafts() {
  static auto& all = *new Drafts;
  return all;
}

void check(int result, const char* action, const fs::path& path) {
  if (result != 0) fail("cannot {} {}: {}", action, path.string(), std::strerror(errno));
}

// Whether the last call failed only because this file system has no such operation.
bool is_unsupported() { return errno == EINVAL || errno == ENOSYS || errno == EOPNOTSUPP; }

int rename_with(unsigned flag, const fs::path& from, const fs::path& to) {
  return ::renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), flag);
}

// Some network file systems can't sync a folder, and have no need to.
void sync(const fs::path& path) {
  const int file = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = file < 0 || ::fsync(file) != 0 ? errno : 0;
  const bool is_excused = error != 0 && is_unsupported() && fs::is_directory(path);
  if (file >= 0) ::close(file);
  if (error != 0 && !is_excused) fail("cannot sync {}: {}", path.string(), std::strerror(error));
}

// Who may use a file.
class Access {
 public:
  explicit Access(const fs::path& path) : list_(XATTR_SIZE_MAX, '\0') {
    check(::stat(path.c_str(), &status_), "examine", path);
    list_.resize(std::max<ssize_t>(
        ::getxattr(path.c_str(), XATTR_NAME_POSIX_ACL_ACCESS, list_.data(), list_.size()), 0));
  }

  void give_to(const fs::path& path) const {
    const Access now(path);
    mode_t mode = status_.st_mode & ALLPERMS;
    const bool has_owners =
        now.status_.st_uid == status_.st_uid && now.status_.st_gid == status_.st_gid;
    // Only root can give a file away, and only a group's members can give it to the group.
    if (!has_owners && ::chown(path.c_str(), status_.st_uid, status_.st_gid) != 0 &&
        ::chown(path.c_str(), -1, status_.st_gid) != 0)
      mode &= ~S_IRWXG | (mode & S_IRWXO) << 3;
    if (list_ != now.list_) {
      check(list_.empty() ? ::removexattr(path.c_str(), XATTR_NAME_POSIX_ACL_ACCESS)
                          : ::setxattr(path.c_str(), XATTR_NAME_POSIX_ACL_ACCESS, list_.data(),
                                       list_.size(), 0),
            "set the permissions of", path);
    }
    if (mode != (Access(path).status_.st_mode & ALLPERMS))
      check(::chmod(path.c_str(), mode), "set the permissions of", path);
  }

 private:
  struct stat status_ {};
  std::string list_;  // Its access control list, if it has one.
};

// The file that makes a folder a Zarr store, or nothing.
fs::path metadata_of(const fs::path& store) {
  for (const char* name : {".zgroup", "zarr.json"})
    if (fs::exists(store / name)) return store / name;
  return {};
}

// Follows links, even to nothing. They must not form a circle.
fs::path without_links(const fs::path& name) {
  fs::path path = fs::absolute(name);
  while (true) {
    if (!path.has_filename()) path = path.parent_path();
    if (!fs::is_symlink(path)) return path;
    path = path.parent_path() / fs::read_symlink(path);
  }
}

// Of the stores that exports have moved aside from this one's place.
std::vector<std::string> tokens_beside(const fs::path& store) {
  const std::string prefix = store.filename().string() + kAside;
  std::vector<std::string> tokens;
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(store.parent_path(), error)) {
    const std::string name = entry.path().filename();
    if (catalog::is_token_under(prefix, name)) tokens.push_back(name.substr(prefix.size()));
  }
  return tokens;
}

// Whether a draft has left its folder.
bool was_published(const fs::path& folder) {
  std::error_code error;
  return fs::is_directory(folder, error) && fs::is_empty(folder, error);
}

[[noreturn]] void name_is_taken() {
  fail("it already exists. Choose another name, or ask to overwrite it");
}

}  // namespace

std::optional<fs::path> store_moved_aside(const fs::path& name) {
  std::error_code error;
  if (fs::status(name, error).type() != fs::file_type::not_found) return std::nullopt;
  const std::string store = without_links(name);
  std::vector<std::string> found;
  for (const std::string& token : tokens_beside(store))
    if (!was_published(fmt::format("{}{}{}", store, kDraft, token)))
      found.push_back(fmt::format("{}{}{}", store, kAside, token));
  if (found.size() > 1)
    fail("exports that were killed have left no {}, but these: {}. Rename the one that you want",
         name.string(), fmt::join(found, ", "));
  return found.empty() ? std::nullopt : std::optional<fs::path>(found.front());
}

Draft::Draft(const fs::path& destination, bool is_folder, bool overwrite)
    : destination_(destination),
      is_folder_(is_folder),
      overwrite_(overwrite),
      token_(dynamic::unique_token()) {
  if (!fs::is_directory(destination.parent_path()))
    fail("there is no folder {}", destination.parent_path().string());
  if (const std::optional<fs::path> aside =
          is_folder ? store_moved_aside(destination) : std::nullopt) {
    // It fails if another export has just done this, or has finished.
    std::error_code ignored;
    fs::rename(*aside, without_links(destination), ignored);
  }
  if (check_destination()) destination_ = fs::canonical(destination);
  folder_ = destination_.string() + kDraft + token_;
  const std::lock_guard lock(drafts().mutex);
  check(::mkdir(folder_.c_str(), S_IRWXU), "write in", destination_.parent_path());
  drafts().folders.insert(folder_);
}

void Draft::hide_only_by_name() {
  name_ = dynamic::unique_token();
  fs::permissions(folder_, fs::perms::group_exec | fs::perms::others_exec, fs::perm_options::add);
}

Draft::~Draft() {
  std::error_code ignored;
  // HDF5 holds on to a file that it could not write, which would keep the disk full.
  if (!is_folder_ && !may_be_published_) fs::resize_file(path(), 0, ignored);
  fs::remove_all(folder_, ignored);
  const std::lock_guard lock(drafts().mutex);
  drafts().folders.erase(folder_);
}

void Draft::publish(const std::function<void()>& last_look) const {
  std::vector<fs::path> parts{path()};
  if (is_folder_) parts.insert(parts.end(), fs::recursive_directory_iterator(path()), {});
  if (check_destination()) {
    const Access of_folders(destination_);
    const Access of_files(is_folder_ ? metadata_of(destination_) : destination_);
    for (const fs::path& part : parts)
      (fs::is_directory(part) ? of_folders : of_files).give_to(part);
  }
  for (const fs::path& part : parts) sync(part);
  last_look();
  may_be_published_ = true;
  // If an export that is still going on moved one of these, it has finished with it once ours has
  // the name.
  std::vector<std::string> replaced{token_};
  if (is_folder_) std::ranges::copy(tokens_beside(destination_), std::back_inserter(replaced));
  {
    const std::lock_guard lock(drafts().mutex);
    if (check_destination() || !take_free_name()) {
      if (!check_destination()) name_is_taken();
      replace();
    }
    // The new name must last before the old contents go. A folder need not be readable.
    try {
      if (::access(destination_.parent_path().c_str(), R_OK) == 0) sync(destination_.parent_path());
    } catch (const Error& error) {
      throw LateFault(
          fmt::format("{}. It was written, but may not outlast a power cut", error.what()));
    }
  }
  // They go with the draft's folder. Where they are, what was left of one could pass for a store.
  std::error_code ignored;
  for (const std::string& token : replaced)
    fs::rename(destination_.string() + kAside + token, folder_ / token, ignored);
}

bool Draft::check_destination() const {
  if (!fs::exists(fs::symlink_status(destination_))) return false;
  if (!overwrite_) name_is_taken();
  if (!fs::exists(destination_)) fail("it is a link that leads to nothing");
  if (is_folder_ ? metadata_of(destination_).empty() : !fs::is_regular_file(destination_))
    fail("what is there already is not of that format, so it is not overwritten");
  if (is_folder_) check(::access(destination_.c_str(), W_OK), "empty", destination_);
  return true;
}

bool Draft::take_free_name() const {
  int result = rename_with(RENAME_NOREPLACE, path(), destination_);
  if (result != 0 && is_unsupported()) {
    // As on NFS. Neither call takes the place of a file, or of a folder that holds something.
    result = (is_folder_ ? ::rename : ::link)(path().c_str(), destination_.c_str());
    // A file system without links leaves only the check that came before.
    if (result != 0 && !is_folder_ && (errno == EPERM || is_unsupported()))
      result =
          check_destination() ? (errno = EEXIST) : ::rename(path().c_str(), destination_.c_str());
  }
  if (result != 0 && (errno == EEXIST || errno == ENOTEMPTY || errno == ENOTDIR)) return false;
  check(result, "create", destination_);
  return true;
}

void Draft::replace() const {
  if (!is_folder_) {
    check(::rename(path().c_str(), destination_.c_str()), "replace", destination_);
    return;
  }
  const int result = rename_with(RENAME_EXCHANGE, path(), destination_);
  if (result == 0 || !is_unsupported()) {
    check(result, "replace", destination_);
    return;
  }
  // As on NFS. Between the two, store_moved_aside() finds the old store.
  const fs::path old = destination_.string() + kAside + token_;
  check(::rename(destination_.c_str(), old.c_str()), "replace", destination_);
  if (::rename(path().c_str(), destination_.c_str()) == 0) return;
  const std::string cause = std::strerror(errno);
  if (::rename(old.c_str(), destination_.c_str()) == 0 || !fs::exists(old))
    fail("cannot replace {}: {}", destination_.string(), cause);
  throw LateFault(fmt::format("{}. It was not written, and the store that had the name is now {}",
                              cause, old.string()));
}

void Draft::remove_all() {
  drafts().mutex.lock();
  std::error_code ignored;
  for (const fs::path& folder : drafts().folders) fs::remove_all(folder, ignored);
}

}  // namespace tarn::files
