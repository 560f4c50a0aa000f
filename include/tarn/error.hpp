// What the library throws.
#pragma once

#include <exception>
#include <stdexcept>
#include <string>
#include <utility>

namespace tarn {

// Unless it is an OutcomeUnknown, the operation that threw has written nothing, and its bodies have
// changed no variable.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Another program changed something that a step had read. Run the step again, or use exclusive().
class Conflict : public Error {
 public:
  using Error::Error;
};

// Names a write. It is plain text, so it can be logged and settled by another program.
using CallName = std::string;

// The write may still take effect, all of it or none. settle(id()) tells which.
class OutcomeUnknown : public Error {
 public:
  OutcomeUnknown(const std::string& message, CallName id) : Error(message), id_(std::move(id)) {}
  const CallName& id() const { return id_; }

 private:
  CallName id_;
};

// A loop or step has written no array, but a serial body of its has changed the program's variables
// or files, or may have. Reset those before you try again. It is no Error, so that code which
// retries after those can't do the body's work twice. rethrow_nested() throws the failure's Error.
class VariablesChanged : public std::runtime_error, public std::nested_exception {
 public:
  using std::runtime_error::runtime_error;
};

// Returns true if the call was applied, and false if it was not and now never will be. `id` comes
// from an OutcomeUnknown, or is a name given to named(). The answer is kept for at least 24 hours.
// For a name, false rules out the steps that have begun, and a later one may be saved.
//
// In place of false, it throws VariablesChanged if the call's bodies left changes in this program.
bool settle(const CallName& id);

}  // namespace tarn
