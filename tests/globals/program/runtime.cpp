#include "runtime.hpp"

#include <cxxabi.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iostream>
#include <optional>

#include "process_state/globals/globals.hpp"

namespace runtime {
namespace {

std::string folder;
int launches = 0;

std::string next_file() { return folder + "/" + std::to_string(launches++); }

void report_fault(int /*signal*/, siginfo_t* fault, void* /*context*/) {
  namespace globals = tarn::globals;
  if (globals::resume_after_fault(fault->si_addr, gettid() == getpid(), false)) return;
  if (const void* written = globals::first_write()) {
    std::cout << "wrote " << globals::describe(written) << std::endl;
  } else {
    std::cout << (globals::explain_fault(fault->si_addr) ? "caller's memory" : "crash")
              << std::endl;
  }
  _exit(0);
}

[[noreturn]] void work(const Scenario& scenario) {
  struct sigaction action {};
  action.sa_sigaction = report_fault;
  action.sa_flags = SA_SIGINFO | SA_NODEFER;
  sigaction(SIGSEGV, &action, nullptr);
  using enum tarn::globals::Access;
  const auto access = std::getenv("MAY_WRITE") != nullptr ? kWrite : kRead;
  while (std::ifstream file{next_file()}) {
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    const tarn::Status status = tarn::globals::apply(tarn::Buffer::copy_of(bytes), access);
    std::cout << (status.ok() ? scenario.body() : status.message) << std::endl;
  }
  _exit(0);
}

}  // namespace

void mark_load() { tarn::globals::mark_load(); }

void launch_after(int refusals) {
  static std::optional<tarn::Buffer> last;
  tarn::Buffer captured = tarn::globals::capture();
  for (; refusals > 0; --refusals) captured = tarn::globals::capture_more_than(captured).value();
  std::cout << (last == captured ? "same" : std::to_string(captured.size())) << std::endl;
  std::ofstream(next_file()) << captured.text();
  last = captured;
}

int run(char** arguments, std::span<const Scenario> scenarios) {
  tarn::globals::mark_start();
  folder = arguments[3];
  for (const Scenario& scenario : scenarios) {
    if (std::string_view(scenario.name) != arguments[2]) continue;
    if (std::string_view(arguments[1]) == "worker") work(scenario);
    std::ofstream(folder + "/addresses") << tarn::globals::describe_addresses();
    scenario.caller();
    return 0;
  }
  return 2;
}

}  // namespace runtime

extern "C" int __wrap___cxa_guard_acquire(std::int64_t* guard) {
  return abi::__cxa_guard_acquire(guard);
}
extern "C" void __wrap___cxa_guard_release(std::int64_t* guard) { abi::__cxa_guard_release(guard); }
