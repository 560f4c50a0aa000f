#include "node/refusals.hpp"

#include <linux/filter.h>
#include <seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fmt/format.h>

#include <memory>
#include <vector>

#include "base/check.hpp"

namespace tarn::node {
namespace {

std::string_view purpose_of(std::string_view call) {
  if (call == "socket" || call == "connect") return "use the network";
  if (call == "clone" || call.ends_with("fork")) return "start a program or a process";
  if (call.ends_with("kill")) return "signal another process, or end or pause its own";
  if (call.find("chmod") != std::string_view::npos)
    return "set a file's permissions, as std::filesystem::copy_file and shutil.copy do";
  return "do that";
}

}  // namespace

void trap_refused_calls() {
  static auto& code = *new std::vector<sock_filter>([] {
    std::vector<sock_filter> all(BPF_MAXINSNS);
    const long bytes = ::syscall(SYS_read, kTrapFilter, all.data(), all.size() * sizeof all[0]);
    all.resize(std::max(bytes, 0L) / sizeof all[0]);
    return all;
  }());
  const sock_fprog program{static_cast<std::uint16_t>(code.size()), code.data()};
  TARN_CHECK(code.empty() || ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
}

std::string describe_refused_call(int number) {
  const std::unique_ptr<char, void (*)(void*)> known(
      seccomp_syscall_resolve_num_arch(SCMP_ARCH_NATIVE, number), std::free);
  const std::string call = known ? known.get() : std::to_string(number);
  return fmt::format("the system call {}, which confinement refuses: a worker may not {}", call,
                     purpose_of(call));
}

}  // namespace tarn::node
