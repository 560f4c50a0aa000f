// In a caller that runs bodies itself: takes back what they did to its variables, unless their try
// is saved.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "process_state/globals/address_space.hpp"

namespace tarn::globals {

// Only for a program whose heap is tracked. One may live at a time, and belongs to its thread.
class Undo {
 public:
  // Before the first, as the program starts.
  static void watch_exit_calls();

  // Copies the static variables, these of the thread, and the heap blocks that they lead to.
  explicit Undo(const std::vector<Range>& thread_locals);
  Undo(const Undo&) = delete;
  ~Undo();  // Keeps the changes.

  // Gives whether it has changed anything. It does nothing if a change is tied to memory that has
  // no copy, such as an open file's, or if `are_own` denies that this thread made all changes so
  // far.
  bool take_back(absl::FunctionRef<bool()> are_own);

 private:
  struct Exit;
  template <auto kRegister>
  static int call_at_exit(void (*function)(void*), void* argument, void* module);

  bool is_self_contained() const;

  static constinit inline thread_local Undo* current = nullptr;

  Snapshot program_;
  Snapshot libraries_;           // The system's, which are only compared.
  std::vector<Range> mapped_;    // As they were copied.
  std::vector<Address> pinned_;  // So that none is freed meanwhile.
  std::vector<Exit*> exits_;
};

}  // namespace tarn::globals
