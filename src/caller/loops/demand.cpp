#include "caller/loops/demand.hpp"

#include <algorithm>

namespace tarn::loops {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDebtOfHeavyLoad = 500ms;
constexpr Duration kMostDebt = 700ms;
// So a program is light while it works a quarter of the time, or in short bursts between rests.
constexpr int kRestPerWork = 3;
constexpr Duration kRest = 500ms;
constexpr Duration kMostDebtAfterRest = 150ms;
constexpr Duration kTimeToIdle = 2s;

// Longer work is moved to the disk instead, and so is work that has had to be replayed already.
constexpr Duration kMostWorkToPreempt = 60s;
constexpr Duration kBetweenPreemptions = 10min;

constexpr Duration kWaitWorthTelling = 5s;
constexpr Duration kLongestBreakInWait = 2s;

std::uint64_t new_ticket() { return std::chrono::system_clock::now().time_since_epoch() / 1us; }

}  // namespace

Result<std::optional<ProgramClass>> parse_class(std::string_view text) {
  const std::optional<ProgramClass> named = class_named(text);
  if (named || text.empty()) return named;
  return fault(Code::kInvalid, "TARN_CLASS is \"{}\", but must be reserved, normal or background",
               text);
}

Result<ProgramClass> choose_class(std::optional<ProgramClass> asked, ProgramClass granted,
                                  const std::string& user) {
  if (!asked) return std::min(ProgramClass::kNormal, granted);
  if (*asked <= granted) return *asked;
  return fault(Code::kDenied,
               "TARN_CLASS is {0}, but the highest class of {1} is {2}. Nothing was run. The "
               "operator can raise it with `tarn user class {1} {0}`",
               class_name(*asked), user, class_name(granted));
}

// A reserved program doesn't have to earn its way first, which would take long on a crowded node.
void DemandMeter::open() {
  const std::lock_guard lock(mutex_);
  const Time now = settle();
  if (workspaces_++ > 0 || demand_.program_class != ProgramClass::kReserved ||
      (closed_at_ && now - *closed_at_ < kTimeToIdle))
    return;
  debt_ = kMostDebt;
  worked_at_ = now;
}

void DemandMeter::close() {
  const std::lock_guard lock(mutex_);
  --workspaces_;
  closed_at_ = clock_.now();
}

void DemandMeter::begin_work(Duration stake) {
  const std::lock_guard lock(mutex_);
  began_at_ = settle();
  stake_ = stake;
  ++working_;
}

void DemandMeter::end_work() {
  const std::lock_guard lock(mutex_);
  settle();
  --working_;
}

void DemandMeter::note_lost_worker() {
  const std::lock_guard lock(mutex_);
  lost_worker_at_ = clock_.now();
}

Time DemandMeter::settle() {
  const Time now = clock_.now();
  const Duration passed = now - std::exchange(settled_at_, now);
  if (working_ > 0) worked_at_ = now;
  debt_ = std::clamp(debt_ + (working_ > 0 ? passed : -passed / kRestPerWork), Duration{},
                     now - worked_at_ > kRest ? kMostDebtAfterRest : kMostDebt);
  return now;
}

node::Demand DemandMeter::demand() {
  using enum node::Load;
  const std::lock_guard lock(mutex_);
  const Time now = settle();
  const bool is_heavy = debt_ >= kDebtOfHeavyLoad;
  if (is_heavy && demand_.load != kHeavy) {
    demand_.ticket = new_ticket();
    turn_began_at_ = now;
  }
  const bool is_idle = workspaces_ == 0 && closed_at_ && now - *closed_at_ >= kTimeToIdle;
  demand_.load = is_heavy ? kHeavy : is_idle ? kIdle : kLight;
  demand_.may_be_preempted = stake_ + (now - began_at_) < kMostWorkToPreempt &&
                             (!lost_worker_at_ || now - *lost_worker_at_ > kBetweenPreemptions);
  return demand_;
}

// A turn counts only while no node makes it wait, or it could end without any work done.
std::string DemandMeter::hear(const node::Standing& standing) {
  const std::lock_guard lock(mutex_);
  const Time now = clock_.now();
  if (standing.awaits_memory) turn_began_at_ = now;
  if (standing.turn_s && now - turn_began_at_ > std::chrono::seconds(*standing.turn_s)) {
    demand_.ticket = new_ticket();
    turn_began_at_ = now;
  }
  if (standing.hindrance.empty()) return {};
  if (now - std::exchange(hindered_at_, now) > kLongestBreakInWait) hindered_since_ = now;
  if (now - hindered_since_ < kWaitWorthTelling || now < quiet_until_) return {};
  quiet_until_ = now + 1min;
  return fmt::format("tarn: {}\n", standing.hindrance);
}

}  // namespace tarn::loops
