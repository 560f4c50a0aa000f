#include "caller/library/variable_watch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "process_state/globals/heap.hpp"

namespace tarn::library {
namespace {

struct CallsWithChanges {
  std::mutex mutex;
  std::set<CallName> calls;
};

// It is never destroyed, as a destructor of the program's may still settle a call.
CallsWithChanges& calls_with_changes() {
  static auto& all = *new CallsWithChanges;
  return all;
}

}  // namespace

void VariableWatch::note_change() {
  for (VariableWatch* watch = innermost; watch != nullptr; watch = watch->outer_)
    watch->has_changed_ = true;
}

void VariableWatch::rethrow_after_change(const Error& error) {
  if (const auto* unknown = dynamic_cast<const OutcomeUnknown*>(&error)) {
    set_left_changes(unknown->id(), true);
    throw;
  }
  std::string message = error.what();
  const std::size_t backtrace = std::min(message.find("\n    in "), message.size());
  throw VariablesChanged(
      message.insert(backtrace,
                     ". But a serial body's changes to variables remain. To try again, catch "
                     "tarn::VariablesChanged and reset them"));
}

void set_left_changes(const CallName& call, bool has_left_any) {
  const globals::heap::Untracked untracked;
  auto& [mutex, calls] = calls_with_changes();
  const std::lock_guard lock(mutex);
  if (has_left_any) {
    calls.insert(call);
  } else {
    calls.erase(call);
  }
}

void expect_no_changes_left(const CallName& call) {
  VariableWatch::over([&] {
    const globals::heap::Untracked untracked;
    auto& [mutex, calls] = calls_with_changes();
    const std::lock_guard lock(mutex);
    if (!calls.contains(call)) return;
    VariableWatch::note_change();
    throw Error(fmt::format("{} was not applied, and now never will be", call));
  });
}

}  // namespace tarn::library
