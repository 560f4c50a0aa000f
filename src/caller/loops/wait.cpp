#include "caller/loops/wait.hpp"

#include <unistd.h>

#include "base/wait_setting.hpp"
#include "caller/recovery/machine.hpp"

namespace tarn::loops {

Result<Duration> parse_wait(std::string_view text, std::optional<ProgramClass> asked) {
  constexpr Duration kReservedWait = std::chrono::hours(1);
  if (text.empty()) return asked == ProgramClass::kReserved ? kReservedWait : recovery::kUsualWait;
  const auto seconds = parse_wait_setting(text);
  if (!seconds.ok()) return seconds.status();
  return Duration(*seconds);
}

void Wait::explain(const Status& obstacle) {
  // Its later sentences are for a program that has given up.
  tell(fmt::format("waiting for the cluster (TARN_WAIT={}): {}",
                   deadline_ / std::chrono::seconds(1),
                   obstacle.message.substr(0, obstacle.message.find(". "))));
}

void Wait::explain_retry(const Status& fault) {
  tell("still trying: " + fault.message.substr(0, fault.message.find(". ")));
}

void Wait::tell(const std::string& news) {
  const Time now = clock_.now();
  Time until = quiet_until_;
  if (now >= until && quiet_until_.compare_exchange_strong(until, now + std::chrono::minutes(1)))
    print_unlocked(fmt::format("tarn: {}\n", news));
}

void print_unlocked(const std::string& line) {
  [[maybe_unused]] const auto written = ::write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace tarn::loops
