#include "base/os/file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace tarn::os {
namespace {

struct flock whole_file(int type) {
  return {.l_type = static_cast<short>(type), .l_whence = SEEK_SET};
}

int type_of(Lock kind) { return kind == Lock::kShared ? F_RDLCK : F_WRLCK; }

Code code_of(int error) {
  switch (error) {
    case ENOENT:
      return Code::kNotFound;
    case ENOSPC:
    case EDQUOT:
      return Code::kNoSpace;
    default:
      return Code::kIo;
  }
}

}  // namespace

Descriptor::~Descriptor() {
  if (number_ >= 0) ::close(number_);
}

Status system_fault(int error, std::string_view action) {
  return fault(code_of(error), "cannot {}: {}", action, std::generic_category().message(error));
}

Result<Descriptor> open(const Path& file, int flags, mode_t mode) {
  Descriptor opened(::open(file.c_str(), flags | O_CLOEXEC, mode));
  if (opened) return opened;
  const int error = errno;
  return system_fault(error, "open " + file.string());
}

Result<std::string> read_tail(const Path& file, std::size_t limit) {
  const auto opened = open(file, O_RDONLY);
  if (!opened.ok()) return opened.status();
  // This fails for a shorter file, which is then read from its start.
  ::lseek(opened->get(), -static_cast<off_t>(limit), SEEK_END);
  std::string contents(limit, '\0');
  const ssize_t size = ::read(opened->get(), contents.data(), limit);
  if (const int error = errno; size < 0) return system_fault(error, "read " + file.string());
  contents.resize(size);
  return contents;
}

Status write_all(const Descriptor& file, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t size = ::write(file.get(), contents.data(), contents.size());
    if (size < 0 && errno != EINTR) return system_fault(errno, "write");
    if (size > 0) contents.remove_prefix(size);
  }
  return {};
}

Path absolute(const Path& path) {
  std::error_code ignored;
  return std::filesystem::current_path(ignored) / path;
}

Status make_folder(const Path& folder) {
  std::error_code error;
  if (std::filesystem::create_directories(folder, error)) {
    std::filesystem::permissions(folder, std::filesystem::perms::owner_all, error);
  }
  return error ? system_fault(error.value(), "make the folder " + folder.string()) : Status{};
}

bool try_lock(const Descriptor& file, Lock kind) {
  auto range = whole_file(type_of(kind));
  return ::fcntl(file.get(), F_SETLK, &range) == 0;
}

Status await_lock(const Descriptor& file, Lock kind) {
  auto range = whole_file(type_of(kind));
  while (::fcntl(file.get(), F_SETLKW, &range) != 0) {
    if (errno != EINTR) return system_fault(errno, "lock a file");
  }
  return {};
}

void unlock(const Descriptor& file) {
  auto range = whole_file(F_UNLCK);
  ::fcntl(file.get(), F_SETLK, &range);
}

std::optional<pid_t> lock_holder(const Descriptor& file) {
  auto range = whole_file(F_WRLCK);
  if (::fcntl(file.get(), F_GETLK, &range) != 0 || range.l_type == F_UNLCK) return std::nullopt;
  return range.l_pid;
}

}  // namespace tarn::os
