#include "worker/execute/scout.hpp"

#include "base/os/cpu_time.hpp"
#include "base/thresholds.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

using exchange::RecordType;
using Purpose = RecordRunner::Listing::Purpose;
using PolicyKind = placement::Policy::Kind;

constexpr Index kBackoffGrowth = 4;
constexpr Index kListedPerShipped = 16;  // Any more, and scouting slows the loop.
constexpr Index kFewestScouted = 4096;

double shipped_share(const placement::Policy& policy) {
  return policy.kind == PolicyKind::kFraction ? policy.shipped
         : policy.kind == PolicyKind::kRandom ? 0.75
                                              : 1;
}

}  // namespace

Scout::Scout(ThreadScheduler& thread)
    : thread_(thread),
      launch_(thread.launch()),
      shipped_share_(shipped_share(launch_.message().policy)),
      leaves_calls_(launch_.message().policy.kind == PolicyKind::kFraction) {
  const detail::Kernel& kernel = launch_.kernel();
  if (kernel.run_records == nullptr || launch_.is_serial()) return;
  if (!kernel.ordered ||
      ValueGroups::can_carry(launch_.pieces()->layout().size(), kernel.value_size))
    backoffs_.resize(launch_.message().slots);
}

void Scout::note_miss(const View& view, BlockNumber block, bool calls) {
  const Slot slot = view.array->spec.slot;
  Cursor& cursor = thread_.cursor();
  if (backoffs_.empty() || state_ != Phase::kOff || cursor.started() < backoffs_[slot].due ||
      (calls && !may_ship_calls()))
    return;
  const bool is_own = cursor.piece()->piece.block == block &&
                      view.array->spec.layout == launch_.pieces()->layout().spec();
  if (is_own) return;
  if (!placement::is_worth_probing(launch_.pieces()->left(), launch_.is_on_disk(slot)))
    return back_off(slot);
  // Shipped iterations end in any order, so every chunk might be open at once. For an array on disk
  // their values wait in the queues instead.
  if (launch_.kernel().ordered && !launch_.is_on_disk(slot) && !launch_.exchange().values_fit())
    return back_off(slot);
  state_ = Phase::kProbing;
  target_.slot = slot;
  listed_ = timed_ = 0;
  iteration_ns_ = std::numeric_limits<double>::infinity();
  thread_.fibers().detach_iteration();
}

void Scout::back_off(Slot slot) {
  ProbeBackoff& backoff = backoffs_[slot];
  backoff.interval =
      std::max(threshold(Threshold::kIterationsBetweenProbes), backoff.interval * kBackoffGrowth);
  backoff.due = thread_.cursor().started() + backoff.interval;
}

bool Scout::advance() { return state_ == Phase::kProbing ? probe() : scout(); }

bool Scout::list(bool probes, Index most) {
  const std::optional<Piece> piece = thread_.cursor().take(most);
  if (!piece) return false;
  RecordRunner& runner = thread_.records();
  const auto& [lattice, begin, count, listed] = piece->iterations;
  const detail::IndexCode& code = runner.code();
  constexpr int kLast = kMaxRank - 1;
  exchange::Word* const words = runner.space_for(count * RecordType{}.words());
  auto* out = reinterpret_cast<std::byte*>(words);
  const std::uint64_t step = code.word_for({0, 0, 0, lattice.step[kLast]});
  for (Index position = begin; position < begin + count;) {
    const Index row =
        std::min(begin + count - position, lattice.count[kLast] - position % lattice.count[kLast]);
    std::uint64_t word = code.word_for(lattice.at(position));
    for (Index k = 0; k < row; ++k, word += step)
      std::memcpy(std::exchange(out, out + sizeof word), &word, sizeof word);
    position += row;
  }
  block_ = piece->block;
  timed_ = !block_ ? count
                   : static_cast<Index>(launch_.resumption().finished().remove_from(
                         *block_, begin, std::as_writable_bytes(std::span(words, 2 * count))));
  runner.begin({probes ? Purpose::kProbe : Purpose::kScout, target_, block_}, timed_);
  listed_ += timed_;
  skipped_ += count - timed_;
  return true;
}

// It is timed in parts, as the first finds its code cold.
bool Scout::probe() {
  constexpr Index kPart = placement::kProbedIterations / 2;
  const double cpu_ns = os::thread_cpu_ns();
  if (timed_ > 0)
    iteration_ns_ = std::min(iteration_ns_, (cpu_ns - cpu_ns_) / static_cast<double>(timed_));
  cpu_ns_ = cpu_ns;
  const Index left = placement::kProbedIterations - listed_;
  if (left == 0 || !list(true, std::min(kPart, left))) judge();
  return true;
}

void Scout::note_probed(std::uint64_t iteration, const placement::BlockRef& block) {
  probed_.push_back(iteration);
  missed_.push_back(block);
}

void Scout::judge() {
  // The array that most of them missed.
  std::map<std::pair<Slot, bool>, std::vector<std::uint32_t>> by_array{{{target_.slot, false}, {}}};
  for (const placement::BlockRef& block : std::exchange(missed_, {}))
    by_array[{block.slot, block.calls}].push_back(block.block);
  const auto& [array, blocks] = *std::ranges::max_element(
      by_array, {}, [](const auto& entry) { return entry.second.size(); });
  const auto [slot, calls] = array;
  const workspace::OpenArray& open = *launch_.blocks().view(slot)->array;
  const placement::Movement movement =
      placement::choose_movement({.missed = blocks,
                                  .iteration_ns = iteration_ns_,
                                  .calls = calls,
                                  .iterations_left = launch_.pieces()->left(),
                                  .blocks = open.layout.block_count(),
                                  .block_bytes = open.shape.bytes(),
                                  .spare_bytes = launch_.all_working_bytes(),
                                  .is_on_disk = launch_.is_on_disk(slot)},
                                 thread_.model().links());
  if (movement == placement::Movement::kCopyArray) thread_.reads().copy_eagerly(slot);
  if (movement == placement::Movement::kShipIterations) {
    state_ = Phase::kScouting;
    ++launch_.exchange().scouts;
  } else {
    state_ = Phase::kOff;
    for (const auto& [missed, unused] : by_array) back_off(missed.first);
  }
  target_ = {slot, calls ? RecordType::Kind::kCall : RecordType::Kind::kRead};
  listed_ = std::ssize(probed_);
  shipped_ = skipped_ = 0;
  if (probed_.empty()) return;
  RecordRunner& runner = thread_.records();
  std::memcpy(runner.space_for(probed_.size() * RecordType{}.words()), probed_.data(),
              std::span(probed_).size_bytes());
  runner.begin({is_active() ? Purpose::kScout : Purpose::kInPlace, target_, block_},
               probed_.size());
  timed_ = std::ssize(std::exchange(probed_, {}));
}

bool Scout::scout() {
  Exchange& exchange = launch_.exchange();
  // Queued records may have run since, but then this only errs towards going on.
  if (std::exchange(timed_, 0) > 0) shipped_ += static_cast<Index>(thread_.records().shipped());
  const bool is_futile = listed_ >= kFewestScouted && shipped_ * kListedPerShipped < listed_ &&
                         !launch_.is_on_disk(target_.slot);
  const bool is_done = is_futile || thread_.cursor().is_exhausted();
  const exchange::RecordSorter* sample = thread_.record_outbox().fullest();
  const std::size_t wanted = exchange.sample_size();
  if (wanted > 0 && sample != nullptr && !is_futile &&
      (is_done || std::cmp_greater_equal(shipped_, wanted)))
    exchange.forecast(*sample, listed_ + skipped_, shipped_);
  if (exchange.awaits_routes() &&
      (is_done || (sample != nullptr && sample->room() < kPieceIterations)))
    return false;
  if (is_done) {
    if (is_futile) back_off(target_.slot);
    stop_scouting();
    thread_.record_outbox().send_all();
    exchange.flush();
  } else {
    list(false, kPieceIterations);
  }
  return true;
}

void Scout::stop_scouting() {
  if (std::exchange(state_, Phase::kOff) == Phase::kScouting) --launch_.exchange().scouts;
}

bool Scout::ships_next_call() {
  calls_owed_ += shipped_share_;
  if (calls_owed_ < 0.5) return false;
  --calls_owed_;
  return true;
}

}  // namespace tarn::worker
