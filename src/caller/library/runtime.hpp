// The process's one link to its cluster, and the edge at which faults become exceptions.
#pragma once

#include <string_view>

#include "caller/loops/program.hpp"
#include "tarn/error.hpp"

namespace tarn::library {

// Programs of every version call these two, so their names and parameters never change.
// Each ends the process unless `built_with`, from the program, agrees with this library.
void check_version(const char* built_with);
// In a worker, serves and never returns.
void before_main(const char* built_with);

// Connects on first use. `what` names the operation, which is refused inside a body.
loops::Program& program(std::string_view what);

// Such a process can't use the connection, or wait for its parent's saves.
bool is_forked_child();

// Whether the program's workers run its own executable. Only then does its state travel.
bool is_own_worker();
ambient::Settings capture_settings();

// What kRuledOut is thrown as. To users it is a plain Error.
class RuledOut : public Error {
 public:
  using Error::Error;
};

// And kNoMajority, which comes only after a long wait.
class NoMajority : public Error {
 public:
  using Error::Error;
};

// Throws the Error, Conflict or OutcomeUnknown that suits the fault, as "`what` failed: ...".
[[noreturn]] void raise(std::string_view what, const Status& status);

inline void check(std::string_view what, const Status& status) {
  if (!status.ok()) raise(what, status);
}

template <class T>
T checked(std::string_view what, Result<T> result) {
  check(what, result.status());
  return std::move(*result);
}

// Throws for a stale handle.
loops::Arrays::Pointer array_in(loops::Program& program, detail::Slot slot);

}  // namespace tarn::library
