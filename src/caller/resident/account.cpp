#include "caller/resident/account.hpp"

#include <utility>

namespace tarn::resident {
namespace {

using Place = placement::Policy::Place;

constexpr double kShareOfPrice = 0.5;  // That launches must have earned.
constexpr double kMostLoss = 3;        // In times what the first loop's arrays have cost.
constexpr double kMostCaution = 4096;
constexpr std::size_t kTellingRuns = 2;  // The first touches new memory, and notes its blocks.
constexpr int kMostLaunchesDue = 4096;
// Until they have been measured. They are low, as they only decide when to measure.
constexpr Seconds kByteGuess = 0.25e-9, kIterationGuess = 1e-9;
constexpr double kShareOfWorkGuess = 0.05;  // Of all the time that a launch's threads had.
constexpr double kShareOfDense = 0.9;       // A dense row is hardly slower than a flat one.
constexpr double kWorkersSlowness = 3;      // Of an iteration, beside one over flat arrays.
constexpr double kLeastShareGained = 0.33;  // Of a launch's time. Less may be an error of estimate.
constexpr std::size_t kFirstProbe = std::size_t{1} << 20, kProbeGrowth = 4;
constexpr Seconds kSharingCost = 4e-6;
constexpr Seconds kLeastPatience = 0.1, kForcedPatience = 10;

}  // namespace

// A launch of a few iterations says nothing about what the whole cluster could do with many.
Seconds Account::launched_time(const LoopRecord& loop, Index size) const {
  const Seconds each = loop.launched_each.count() > 1 ? loop.launched_each.value() : 0;
  const Index measured = std::min(size, loop.launched_size);
  const Seconds beyond = std::min(each, kWorkersSlowness * work_in(loop, 1) / cluster_threads_);
  return quickest_launch_.value_or(0) + each * static_cast<double>(measured) +
         beyond * static_cast<double>(size - measured);
}

// On one thread.
Seconds Account::work_in(const LoopRecord& loop, Index size) const {
  const Seconds launched = loop.launched_each.count() > 1 ? loop.launched_each.value() : 0;
  const Seconds dense = loop.dense_each.count() > 1 ? loop.dense_each.value() : 0;
  const Seconds guess =
      std::max({kIterationGuess, kShareOfWorkGuess * loop.launched_threads * launched,
                kShareOfDense * dense});
  return static_cast<double>(size) *
         (loop.here_each.count() >= kTellingRuns ? loop.here_each.value() : guess);
}

Seconds Account::gain_of(const LoopRecord& loop, Index size) const {
  return launched_time(loop, size) - work_in(loop, size) / threads_;
}

bool Account::gains_clearly(const LoopRecord& loop, Index size) const {
  return loop.launched_each.count() > 1 &&
         gain_of(loop, size) > kLeastShareGained * launched_time(loop, size);
}

Account::Choice Account::choose(LoopRecord& loop, Index size, const Wants& wants) {
  if (opener_ == nullptr) credit_ = (opener_ = &loop)->opening_credit;
  if (!wants.fits) return Choice::kLaunch;
  if (place_ == Place::kRandom) {
    constexpr std::array kDraws{Choice::kHere, Choice::kHere,   Choice::kHere,   Choice::kHere,
                                Choice::kHere, Choice::kLaunch, Choice::kLaunch, Choice::kGiveUp};
    return kDraws.at(dice_() % kDraws.size());
  }
  if (!is_adaptive()) return Choice::kHere;
  if (spent_ > 0 && spent_ - gained_ > kMostLoss * first_price_) {
    settle();
    return Choice::kGiveUp;
  }
  if (loop.launches_due > 0) return --loop.launches_due, Choice::kLaunch;
  if (!can_afford(wants)) return Choice::kLaunch;
  // Among loops that gain, one that loses a little still saves moving the arrays.
  const bool pays =
      wants.has_copies ? gain_of(loop, size) > -first_price_ : gains_clearly(loop, size);
  return pays ? Choice::kHere : Choice::kLaunch;
}

bool Account::can_afford(const Wants& wants) const {
  if (!is_adaptive() || wants.fetched == 0) return true;
  const Seconds fetch_each = fetch_each_.value_or(kByteGuess);
  const Seconds price = 4 * quickest_launch_.value_or(HUGE_VAL) +
                        static_cast<double>(wants.fetched) * fetch_each +
                        static_cast<double>(wants.sent) * send_each_.value_or(0);
  return funds() >= price * kShareOfPrice;
}

// A small transfer is mostly latency, and overstates the price. So probes grow with the funds.
std::size_t Account::probe_due(const Wants& wants) const {
  const std::size_t bytes = std::max(kFirstProbe, kProbeGrowth * largest_fetch_);
  if (!is_adaptive() || (fetch_each_ ? kProbeGrowth : 2) * bytes >= wants.largest) return 0;
  const bool is_due =
      fetch_each_ ? !can_afford(wants) && funds() > kProbeGrowth * last_probe_ : can_afford(wants);
  return is_due ? bytes : 0;
}

bool Account::is_worth_sharing(const LoopRecord& loop, Index size) {
  if (place_ == Place::kRandom) return dice_() % 2 == 0;
  return size > 1 &&
         (loop.here_each.count() < kTellingRuns || work_in(loop, size) > 4 * kSharingCost);
}

Seconds Account::patience_with(const LoopRecord& loop, Index size) const {
  return is_adaptive() ? kLeastPatience + 4 * launched_time(loop, size) : kForcedPatience;
}

void Account::note_launch(LoopRecord& loop, Index size, Seconds taken, std::uint64_t threads,
                          Seconds dense) {
  quickest_launch_ = std::min(taken, quickest_launch_.value_or(taken));
  loop.launched_threads = static_cast<double>(threads);
  loop.launched_size = size;
  loop.launched_each.add((taken - *quickest_launch_) / static_cast<double>(size));
  loop.dense_each.add(dense / static_cast<double>(size));
  if (loop.launches_due > 0 || loop.launched_each.count() < 2) return;
  const Seconds gain = gain_of(loop, size);
  if (gain > 0 && !gains_clearly(loop, size)) return;
  credit_ = std::max(credit_ + gain, 0.0);
  earned_ += gain;
}

void Account::note_resident(LoopRecord& loop, Index size, Seconds taken, bool in_parallel) {
  const Seconds work = in_parallel ? std::max(taken - kSharingCost, 0.0) * threads_ : taken;
  loop.here_each.add(work / static_cast<double>(size));
  loop.next_launches_due = std::max(loop.next_launches_due / 2, 1);
  if (loop.here_each.count() == 1 || !has_run_here_) first_price_ += taken;
  has_run_here_ = true;
  gained_ += launched_time(loop, size) - taken;
  earned_ += launched_time(loop, size) - taken;
}

void Account::note_dropped(LoopRecord& loop, Index size, Seconds taken, bool lacked_array) {
  if (taken >= patience_with(loop, size))
    loop.here_each.fill(taken * threads_ / static_cast<double>(size));
  if (spent_ > 0) spent_ += taken;
  if (lacked_array && !loop.arrays.empty() && taken < quickest_launch_.value_or(0) / 20) return;
  loop.launches_due = loop.next_launches_due;
  loop.next_launches_due = std::min(2 * loop.next_launches_due, kMostLaunchesDue);
}

// A short transfer says little about a byte's time.
void Account::note_rate(std::optional<Seconds>& each, std::size_t bytes, Seconds taken) const {
  constexpr double kTellingBytes = 4 << 20;
  const auto count = static_cast<double>(bytes);
  const Seconds measured = std::max(taken - quickest_launch_.value_or(0), taken / 4) / count;
  if (bytes == 0 || (!each && count < kTellingBytes / 8)) return;
  each = each ? std::lerp(*each, measured, count / (count + kTellingBytes)) : measured;
}

void Account::note_probe(std::size_t bytes, Seconds taken) {
  fetch_each_.reset();
  note_rate(fetch_each_, bytes, taken);
  largest_fetch_ = std::max(largest_fetch_, bytes);
  last_probe_ = taken;
}

void Account::note_fetch(std::size_t bytes, Seconds taken) {
  note_rate(fetch_each_, bytes, taken);
  largest_fetch_ = std::max(largest_fetch_, bytes);
  spend(taken);
}

void Account::note_send(std::size_t bytes, Seconds taken) {
  note_rate(send_each_, bytes, taken);
  spend(taken);
}

void Account::spend(Seconds taken) {
  if (spent_ == 0) stake_ = std::exchange(credit_, 0);
  spent_ += taken;
  if (!has_run_here_) first_price_ = spent_;
}

void Account::settle() {
  if (spent_ > 0)
    caution_ = std::clamp(gained_ < spent_ ? 4 * caution_ : caution_ / 2, 1.0, kMostCaution);
  credit_ = stake_ = gained_ = spent_ = 0;
  has_run_here_ = false;
}

// A step that begins as this one did is likely to go on so.
void Account::end_step() {
  if (opener_ != nullptr)
    std::exchange(opener_, nullptr)->opening_credit =
        spent_ > 0 && gained_ < spent_ ? 0 : std::max(earned_, 0.0) * kShareOfPrice / 2;
  earned_ = 0;
  settle();
}

}  // namespace tarn::resident
