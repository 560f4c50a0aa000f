#include "runtime.hpp"

#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iostream>
#include <optional>

#include "worker/globals/globals.hpp"

namespace runtime {
namespace {

std::string folder;
int launches = 0;

std::string next_file() { return folder + "/" + std::to_string(launches++); }

void report_fault(int /*signal*/, siginfo_t* fault, void* /*context*/) {
  const std::string_view text =
      tarn::globals::is_callers_address(fault->si_addr) ? "caller's memory\n" : "crash\n";
  _exit(write(STDOUT_FILENO, text.data(), text.size()) > 0 ? 0 : 1);
}

[[noreturn]] void work(const Scenario& scenario) {
  struct sigaction action {};
  action.sa_sigaction = report_fault;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSEGV, &action, nullptr);
  while (std::ifstream file{next_file()}) {
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    const tarn::Status status = tarn::globals::apply(tarn::Buffer::copy_of(bytes));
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
    scenario.caller();
    return 0;
  }
  return 2;
}

}  // namespace runtime
