#include "backup/files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace tarn::backup {
namespace {

constexpr std::uint64_t kMostFileBytes = std::uint64_t{1} << 30;

Status too_large(const std::string& file) {
  return fault(Code::kLimit, "{} is too large for a file of a backup", file);
}

}  // namespace

OpenFile::~OpenFile() {
  if (file_) ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
}

Result<Buffer> OpenFile::read(std::uint64_t offset, std::size_t bytes) const {
  if (offset >= size_ || bytes == 0) return Buffer();
  bytes = std::min(bytes, size_ - offset);
  const auto contents = MutableBuffer::for_transfer(bytes);
  std::size_t filled = 0;
  while (filled < bytes) {
    const ssize_t size = ::pread(file_.get(), contents.data() + filled, bytes - filled,
                                 static_cast<off_t>(offset + filled));
    if (size == 0) break;
    if (size < 0 && errno != EINTR) return os::system_fault(errno, "read " + name_);
    if (size > 0) filled += size;
  }
  return contents.freeze(filled);
}

Result<Buffer> OpenFile::read_all() const {
  if (size_ > kMostFileBytes) return too_large(name_);
  return read(0, size_);
}

Result<Tree> Tree::open(const os::Path& root) {
  auto held = os::open(root, O_RDONLY | O_DIRECTORY);
  if (!held.ok()) return held.status();
  return Tree(root, std::move(*held));
}

Status Tree::failure(std::string_view action, const os::Path& path) const {
  const int error = errno;
  return os::system_fault(error, fmt::format("{} {}", action, name_of(path)));
}

Result<os::Descriptor> Tree::open_at(const os::Path& path, int flags) const {
  os::Descriptor opened(
      ::openat(held_.get(), path.empty() ? "." : path.c_str(), flags | O_CLOEXEC, 0600));
  if (!opened) return failure("open", path);
  return opened;
}

Result<std::vector<Tree::Entry>> Tree::entries_of(const os::Path& folder) const {
  std::vector<Entry> entries;
  auto opened = open_at(folder, O_RDONLY | O_DIRECTORY);
  if (opened.code() == Code::kNotFound) return entries;
  if (!opened.ok()) return opened.status();
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(::fdopendir(opened->get()), ::closedir);
  if (!listing) return failure("list", folder);
  opened->release();
  while (true) {
    errno = 0;
    const dirent* entry = ::readdir(listing.get());
    if (entry == nullptr) break;
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") continue;
    const os::Path path = folder / name;
    struct stat facts {};
    if (::fstatat(held_.get(), path.c_str(), &facts, AT_SYMLINK_NOFOLLOW) == 0) {
      entries.push_back({path, S_ISDIR(facts.st_mode)});
    } else if (errno != ENOENT) {
      return failure("find", path);
    }
  }
  if (errno != 0) return failure("list", folder);
  return entries;
}

Status Tree::find(const os::Path& path) const {
  return open_at(path, O_RDONLY | O_NONBLOCK).status();
}

Result<OpenFile> Tree::open_file(const os::Path& path) const {
  auto file = open_at(path, O_RDONLY | O_NONBLOCK);
  if (!file.ok()) return file.status();
  struct stat facts {};
  if (::fstat(file->get(), &facts) != 0) return failure("read", path);
  if (!S_ISREG(facts.st_mode))
    return fault(Code::kInvalid, "{} is not a file of a backup", name_of(path));
  return OpenFile(std::move(*file), name_of(path), facts.st_size);
}

Status Tree::write_new_file(const os::Path& path, const Payload& contents) const {
  // The disk then works while the rest is copied, and the nodes' logs queue behind no burst.
  constexpr std::size_t kBytesBetweenFlushes = std::size_t{2} << 20;
  if (size_of(contents) > kMostFileBytes) return too_large(name_of(path));
  const auto file = open_at(path, O_WRONLY | O_CREAT | O_EXCL);
  if (!file.ok()) return file.status();
  std::size_t unflushed = 0;
  for (const Buffer& piece : contents) {
    if (Status written = os::write_all(*file, piece.text()); !written.ok())
      return reworded(written, "{}: {}", name_of(path), written.message);
    unflushed += piece.size();
    if (unflushed < kBytesBetweenFlushes) continue;
    unflushed = 0;
    ::sync_file_range(file->get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  if (::fdatasync(file->get()) != 0) return failure("sync", path);
  ::posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  return {};
}

Status Tree::overwrite(const os::Path& path, std::string_view start) const {
  const auto file = open_at(path, O_WRONLY | O_CREAT | O_NOFOLLOW);
  return file.ok() ? os::write_all(*file, start) : file.status();
}

Status Tree::make_folder(const os::Path& path) const {
  if (::mkdirat(held_.get(), path.c_str(), 0700) == 0 || errno == EEXIST)
    return sync_folder(path.parent_path());
  return failure("make the folder", path);
}

Status Tree::sync_folder(const os::Path& path) const {
  const auto folder = open_at(path, O_RDONLY | O_DIRECTORY);
  if (!folder.ok() || ::fsync(folder->get()) == 0) return folder.status();
  return failure("sync", path);
}

Status Tree::rename(const os::Path& from, const os::Path& to) const {
  if (::renameat(held_.get(), from.c_str(), held_.get(), to.c_str()) == 0) return {};
  return failure("write", to);
}

Status Tree::remove_file(const os::Path& path) const {
  if (::unlinkat(held_.get(), path.c_str(), 0) == 0 || errno == ENOENT) return {};
  return failure("delete", path);
}

Status Tree::remove_folder(const os::Path& path) const {
  if (::unlinkat(held_.get(), path.c_str(), AT_REMOVEDIR) == 0 || errno == ENOENT) return {};
  return failure("delete", path);
}

}  // namespace tarn::backup
