// The thread_local variables of the executable and the libraries that travel with it. A body finds
// them as the thread that called its loop left them, and can't change them unnoticed.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/wire.hpp"
#include "process_state/globals/address_space.hpp"

namespace tarn::ambient {

// How one module's variables differ from those of a new thread. A system library's are given
// in full, so one that isn't mentioned is left alone.
struct ThreadValues {
  std::uint64_t module = 0;
  std::uint64_t offset = 0;
  std::vector<std::byte> bytes;
  // Where a word points at another of the thread's variables, as a short string's does. It is
  // given as a distance from the thread pointer.
  std::vector<std::uint64_t> own_addresses;
  TARN_FIELDS(module, offset, bytes, own_addresses)

  bool operator==(const ThreadValues&) const = default;
};

// Whether the program's own modules have any.
bool has_own_thread_locals();

// The calling thread's.
std::vector<ThreadValues> capture_thread_locals();
std::vector<ThreadValues> capture_own_thread_locals();  // Without system libraries'.
void assign_thread_locals(std::span<const ThreadValues> values);
std::vector<globals::Range> thread_local_places();
// Names the variable there, and says how to do without writing it. Slow.
std::string explain_thread_local_write(const std::byte* address);

// Notices changes to one thread's. Pages that hold nothing else are write-protected, which costs
// nothing until there is a write. What shares a page with other data has to be compared.
class ThreadLocalWatch {
 public:
  static ThreadLocalWatch& of_this_thread();

  // Gives the variables these values. Unless `may_change`, it then watches them.
  void load(const std::vector<ThreadValues>& values, bool may_change);

  // If so, a change that is undone is noticed only by asking in between.
  bool compares() const { return !compared_.empty(); }
  // A byte that has been written since load(), or null.
  const std::byte* find_change() const { return compares() ? compare() : written_; }

  // For the handler of SIGSEGV: whether the fault was such a write, which can now be repeated.
  static bool allow_write(const void* address);

 private:
  struct Compared {
    std::span<const std::byte> live;
    std::vector<std::byte> loaded;
  };

  void survey();
  const std::byte* compare() const;
  void protect(bool is_protected);

  std::vector<globals::Range> places_;
  std::vector<std::span<std::byte>> pages_;
  std::vector<Compared> compared_;
  std::vector<ThreadValues> loaded_;
  bool is_protected_ = false;
  const std::byte* volatile written_ = nullptr;
};

}  // namespace tarn::ambient
