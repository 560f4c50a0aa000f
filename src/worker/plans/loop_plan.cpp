#include "worker/plans/loop_plan.hpp"

#include <xxhash.h>

#include "base/thresholds.hpp"
#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

// A loop is inspected once its launches have wasted as much as that will, or there have been many.
// Only a few launches may decide so, or each worker would pick another, and all would wait in each.
constexpr std::array kDecidingLaunches{3, 6, 12};
constexpr double kInspectionNs = 40;  // For an iteration.
constexpr double kPlannedNs = 2;      // About what one costs even with a plan.
// Longer iterations would gain little, and need small pieces to be shared out evenly.
constexpr double kLongestPlannedNs = 4000;
constexpr std::size_t kSpareRefusals = 4;
constexpr std::size_t kShareForPlans = 32;  // Of the worker's memory.
constexpr std::size_t kMostPlanBytes = std::size_t{256} << 20;
constexpr std::size_t kMostPlansOfKernel = 64;
constexpr std::uint64_t kLongestUnused = 4096;  // In launches.

bool may_have_plan(const Launch& launch) {
  const Job& job = launch.message().job;
  return launch.kernel().stages != nullptr && !launch.kernel().ordered && !launch.is_serial() &&
         !launch.is_paging() && !launch.has_failed() && !job.is_rehearsal &&
         job.ambient.is_as_new() && detail::vector_level() > 0 &&
         !launch.pieces()->layout().is_cyclic() && !launch.pieces()->follows_sweep() &&
         launch.pieces()->left() >= threshold(Threshold::kFewestPlannedIterations);
}

LoopPlan::Setting setting_of(const Launch& launch) {
  const Job& job = launch.message().job;
  const auto digest = [](const Buffer& bytes) { return XXH3_128bits(bytes.data(), bytes.size()); };
  const std::array digests{digest(job.globals),
                           digest(launch.kernel().stages->state_words == 0 ? job.packed : Buffer()),
                           digest(wire::encode_flat(job.ambient)),
                           digest(wire::encode_flat(launch.pieces()->layout().spec()))};
  const XXH128_hash_t all = XXH3_128bits(digests.data(), sizeof digests);
  return {all.low64, all.high64};
}

}  // namespace

detail::planned::StateWord state_word(const Launch& launch, std::size_t place) {
  detail::planned::StateWord word = 0;
  const std::size_t offset = place * sizeof word;
  std::memcpy(&word, static_cast<const std::byte*>(launch.state()) + offset,
              std::min(sizeof word, launch.kernel().stages->state_bytes - offset));
  return word;
}

bool LoopPlan::fits(const Setting& setting, const Launch& launch) const {
  if (setting != setting_) return false;
  const std::lock_guard lock(mutex_);
  return holds_in(launch);
}

bool LoopPlan::holds_in(const Launch& launch) const {
  const auto has_word = [&](const auto& word) {
    return state_word(launch, word.first) == word.second;
  };
  const auto has_array = [&](const auto& known) {
    const workspace::OpenArray* array = launch.workspace().array(known.first);
    return array != nullptr && array->spec.type == known.second.first &&
           array->spec.layout == known.second.second;
  };
  return std::ranges::all_of(words_, has_word) && std::ranges::all_of(arrays_, has_array);
}

StateWords LoopPlan::words_in(const Launch& launch) const {
  const std::lock_guard lock(mutex_);
  StateWords words = words_;
  for (auto& [place, word] : words) word = state_word(launch, place);
  return words;
}

LoopPlan::Age LoopPlan::note_launch() {
  const std::lock_guard lock(mutex_);
  if (age_ != Age::kYoung) return age_;
  const double iteration_ns = cpu_ns_ / std::max(iterations_, 1.0);
  const double wasted_ns = iteration_ns - kPlannedNs;
  const bool decides = std::ranges::binary_search(kDecidingLaunches, launches_);
  const bool are_many = launches_ >= threshold(Threshold::kLaunchesBeforePlan);
  const bool is_due = are_many || (decides && launches_ * wasted_ns > kInspectionNs);
  if (is_due && wasted_ns > 0 && iteration_ns < kLongestPlannedNs) age_ = Age::kGrown;
  // The first launches may have been slow for want of their blocks.
  ++launches_;
  if (are_many) launches_ = 1, cpu_ns_ = iterations_ = 0;
  return age_;
}

void LoopPlan::note_work(double cpu_ns, Index iterations) {
  const std::lock_guard lock(mutex_);
  cpu_ns_ += cpu_ns;
  iterations_ += static_cast<double>(iterations);
}

void LoopPlan::add(const Launch& launch, const StateWords& words, const PieceKey& key,
                   std::shared_ptr<const PiecePlan> plan) {
  const std::lock_guard lock(mutex_);
  // A launch that runs beside this one may have tied the plan to other words.
  if (age_ == Age::kGivenUp || !holds_in(launch) || !pieces_.try_emplace(key, plan).second) return;
  words_.insert(words.begin(), words.end());
  supply_.reset();
  // As much again is for the supply.
  const std::size_t bytes = 2 * (plan ? plan->bytes() : sizeof(PiecePlan));
  bytes_ += bytes;
  total_bytes_ += bytes;
  if (!plan) return void(++refused_);
  const auto note_array = [&](Slot slot) {
    arrays_.try_emplace(slot, launch.array(slot).spec.type, launch.array(slot).spec.layout);
  };
  for (const PiecePlan::Source& source : plan->sources) note_array(source.key.first);
  for (const PiecePlan::Target& target : plan->targets) note_array(target.slot);
}

bool LoopPlan::wants_more(const Launch& launch) const {
  const std::lock_guard lock(mutex_);
  return age_ == Age::kGrown && 2 * refused_ < pieces_.size() + kSpareRefusals &&
         total_bytes_ < std::min(launch.pager().allowance() / kShareForPlans, kMostPlanBytes);
}

void LoopPlan::give_up() {
  const std::lock_guard lock(mutex_);
  age_ = Age::kGivenUp;
  pieces_.clear();
  supply_.reset();
  total_bytes_ -= std::exchange(bytes_, 0);
}

std::shared_ptr<const Supply> LoopPlan::supply_for(const Launch& launch) {
  const std::lock_guard lock(mutex_);
  if (!holds_in(launch)) return nullptr;  // Another launch may have added to it since fits().
  if (refused_ >= kSpareRefusals && refused_ == pieces_.size()) age_ = Age::kGivenUp;
  if (!supply_ || !supply_->suits(launch)) supply_ = std::make_shared<Supply>(pieces_, launch);
  return supply_;
}

std::shared_ptr<LoopPlan> LoopPlans::find(const Launch& launch) {
  if (!may_have_plan(launch)) return nullptr;
  if (++launches_ % kLongestUnused == 0) {
    for (auto& [kernel, plans] : kept_)
      std::erase_if(
          plans, [this](const Kept& kept) { return kept.last_used + kLongestUnused < launches_; });
  }
  const LoopPlan::Setting setting = setting_of(launch);
  std::vector<Kept>& plans = kept_[&launch.kernel()];
  for (Kept& kept : plans) {
    if (!kept.plan->fits(setting, launch)) continue;
    kept.last_used = launches_;
    return kept.plan;
  }
  // What has mattered once probably does again. So a loop whose indices move on with each launch
  // is inspected only once.
  StateWords words = plans.empty() ? StateWords() : plans.back().plan->words_in(launch);
  if (plans.size() == kMostPlansOfKernel)
    plans.erase(std::ranges::min_element(plans, {}, &Kept::last_used));
  plans.push_back({std::make_shared<LoopPlan>(setting, std::move(words), bytes_), launches_});
  return plans.back().plan;
}

}  // namespace tarn::worker
