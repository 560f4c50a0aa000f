#include "caller/loops/wait.hpp"

#include <absl/strings/numbers.h>
#include <unistd.h>

#include "caller/recovery/machine.hpp"

namespace tarn::loops {

Result<Duration> parse_wait(std::string_view text, std::optional<ProgramClass> asked) {
  constexpr int kMostSeconds = 1'000'000'000;
  constexpr Duration kReservedWait = std::chrono::hours(1);
  if (text.empty()) return asked == ProgramClass::kReserved ? kReservedWait : recovery::kUsualWait;
  int seconds = 0;
  if (!absl::SimpleAtoi(std::string(text), &seconds) || seconds < 1 || seconds > kMostSeconds)
    return fault(
        Code::kInvalid,
        "TARN_WAIT is \"{}\", but must be a whole number of seconds from 1 to {}, such as 600",
        text, kMostSeconds);
  return Duration(std::chrono::seconds(seconds));
}

void Wait::explain(const Status& obstacle) {
  // Its later sentences are for a program that has given up.
  tell(fmt::format("waiting for the cluster (TARN_WAIT={}): {}",
                   deadline_ / std::chrono::seconds(1),
                   obstacle.message.substr(0, obstacle.message.find(". "))));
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
