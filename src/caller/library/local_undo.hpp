// In a program that runs bodies itself: takes back what one try of a loop does to its variables.
//
// A comparison can't tell who wrote a word. So this needs the program's other threads to have
// ended, or to sleep from the start of the try to its end.
#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>

#include "process_state/ambient/threads.hpp"
#include "process_state/globals/undo.hpp"

namespace tarn::library {

class LocalUndo {
 public:
  // Before main, on its thread, unless a sanitizer has the heap.
  static void prepare();
  // Starts one of the program's threads with `create`, which is pthread_create.
  static int start_thread(ambient::ThreadMain main, void* argument,
                          absl::FunctionRef<int(ambient::ThreadMain, void*)> create);

  LocalUndo();

  // Gives whether it has changed anything.
  bool take_back();

 private:
  // It is the same at two moments only if no other thread has run between them.
  struct Rest {
    std::uint64_t started = 0;
    std::map<pid_t, std::pair<std::int64_t, std::int64_t>> cpu_times;
    bool operator==(const Rest&) const = default;
  };
  static std::optional<Rest> rest_of_others();

  std::unique_lock<std::mutex> turn_;
  std::optional<Rest> rest_;
  std::optional<globals::Undo> undo_;
};

}  // namespace tarn::library
