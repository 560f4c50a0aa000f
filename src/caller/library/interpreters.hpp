// The processes beside the stock worker that run a program's own Python, or tarn-files. They are
// for iterations within run_apart(), and each call may throw LaunchIsOver.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "tarn/detail/context.hpp"

namespace tarn::library {

// The use of one interpreter. Unless it is given back, the interpreter is ended with this.
class Interpreter {
 public:
  // Takes an idle one, or starts `command` (see node/keeper.hpp). If the worker's memory has no
  // room for another, it waits.
  explicit Interpreter(const std::string& command);
  Interpreter(const Interpreter&) = delete;
  ~Interpreter();

  // These throw Error if it has ended by its own doing. If it was killed, the worker ends too, so
  // that the step is replayed. What it prints meanwhile goes to the program.
  void send(std::span<const std::byte> bytes);
  void receive(std::span<std::byte> bytes);
  // Part of the memory that both processes map.
  std::span<std::byte> shared(Index offset, Index size) const;
  // It has finished all that it was sent.
  void give_back();

 private:
  class Process;
  struct Pool;
  std::unique_ptr<Process> process_;
};

}  // namespace tarn::library
