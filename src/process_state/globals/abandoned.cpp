#include "process_state/globals/abandoned.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <string_view>
#include <utility>

#include "process_state/globals/heap.hpp"

namespace tarn::globals {
namespace {

bool has_handler = false;
struct sigaction programs_action {};

void on_fault(int signal, siginfo_t* info, void* context) {
  const bool is_fault = info->si_code > 0;
  if (is_fault && heap::is_abandoned(address_of(info->si_addr))) {
    if (ftrylockfile(stdout) == 0) std::fflush(stdout);
    for (const std::string_view part : {"tarn: the program ", kUsedAbandonedBlock, "\n"})
      [[maybe_unused]] const auto written = ::write(STDERR_FILENO, part.data(), part.size());
    std::_Exit(EXIT_FAILURE);
  }
  if ((programs_action.sa_flags & (SA_SIGINFO | SA_RESETHAND)) == SA_SIGINFO)
    return programs_action.sa_sigaction(signal, info, context);
  sigaction(signal, &programs_action, nullptr);
  if (!is_fault) std::raise(signal);  // A fault comes again by itself.
}

}  // namespace

void close_abandoned(const Range& pages) {
  protect(pages, PROT_NONE);
  if (std::exchange(has_handler, true)) return;
  struct sigaction action {};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  sigaction(SIGSEGV, &action, &programs_action);
}

}  // namespace tarn::globals
