#include "backup/files.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace tarn::backup {

Status write_new_file(const os::Path& path, const Payload& contents) {
  // The disk then works while the rest is copied, and the nodes' logs queue behind no burst.
  constexpr std::size_t kBytesBetweenFlushes = std::size_t{2} << 20;
  const auto file = os::open(path, O_WRONLY | O_CREAT | O_EXCL);
  if (!file.ok()) return file.status();
  std::size_t unflushed = 0;
  for (const Buffer& piece : contents) {
    if (Status written = os::write_all(*file, piece.text()); !written.ok())
      return reworded(written, "{}: {}", path.string(), written.message);
    unflushed += piece.size();
    if (unflushed < kBytesBetweenFlushes) continue;
    unflushed = 0;
    ::sync_file_range(file->get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  }
  if (::fdatasync(file->get()) != 0) return os::system_fault(errno, "sync " + path.string());
  ::posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  return {};
}

Result<Buffer> read_whole_file(const os::Path& path) {
  constexpr off_t kMostBytes = off_t{1} << 30;
  const auto file = os::open(path, O_RDONLY | O_NONBLOCK);
  if (!file.ok()) return file.status();
  struct stat facts {};
  if (::fstat(file->get(), &facts) != 0) return os::system_fault(errno, "read " + path.string());
  if (!S_ISREG(facts.st_mode) || facts.st_size > kMostBytes)
    return fault(Code::kLimit, "{} is not a file of a backup", path.string());
  const auto contents = MutableBuffer::for_transfer(facts.st_size + 1);
  for (std::size_t filled = 0;;) {
    const ssize_t size = ::read(file->get(), contents.data() + filled, contents.size() - filled);
    if (size < 0 && errno != EINTR) return os::system_fault(errno, "read " + path.string());
    if (size > 0) filled += size;
    if (size != 0) continue;
    ::posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
    return contents.freeze(filled);
  }
}

Status make_subfolder(const os::Path& path) {
  if (::mkdir(path.c_str(), 0700) == 0 || errno == EEXIST) return sync_folder(path.parent_path());
  return os::system_fault(errno, "make the folder " + path.string());
}

Status sync_folder(const os::Path& path) {
  const auto folder = os::open(path, O_RDONLY | O_DIRECTORY);
  if (!folder.ok() || ::fsync(folder->get()) == 0) return folder.status();
  return os::system_fault(errno, "sync " + path.string());
}

Result<std::vector<std::filesystem::directory_entry>> entries_of(const os::Path& folder) {
  std::vector<std::filesystem::directory_entry> entries;
  std::error_code error;
  std::filesystem::directory_iterator entry(folder, error);
  if (error == std::errc::no_such_file_or_directory) return entries;
  for (; !error && entry != end(entry); entry.increment(error)) entries.push_back(*entry);
  if (error) return os::system_fault(error.value(), "list " + folder.string());
  return entries;
}

}  // namespace tarn::backup
