// Descriptors, small files and file locks, for the code that runs only as a real process.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.hpp"

namespace tarn::os {

using Path = std::filesystem::path;

// Owns a file descriptor, or none.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  explicit operator bool() const { return number_ >= 0; }
  int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

// The fault "cannot ACTION: REASON", for the error number of a system call.
Status system_fault(int error, std::string_view action);

// `flags` are those of open(2). The descriptor is not inherited by programs that this one starts.
Result<Descriptor> open(const Path& file, int flags, mode_t mode = 0600);

// The end of a file: all of it, unless it is longer than `limit` bytes.
Result<std::string> read_tail(const Path& file, std::size_t limit);

Status write_all(const Descriptor& file, std::string_view contents);

// The path from the root. A relative one stays as it is if the working folder has been deleted.
Path absolute(const Path& path);

// Makes the folder and its parents. A new folder is private to its owner.
Status make_folder(const Path& folder);

// Locks the whole file until this process closes any descriptor of it, or ends.
enum class Lock : std::uint8_t { kShared, kExclusive };
bool try_lock(const Descriptor& file, Lock kind);
Status await_lock(const Descriptor& file, Lock kind);
void unlock(const Descriptor& file);

// Some other process that has a lock on the file. Its ID is 0 if it is in another PID namespace.
std::optional<pid_t> lock_holder(const Descriptor& file);

}  // namespace tarn::os
