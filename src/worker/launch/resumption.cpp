#include "worker/launch/resumption.hpp"

#include "worker/launch/launch.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kSmallestTapePage = std::size_t{32} << 10;
constexpr std::size_t kLargestTapePage = std::size_t{512} << 10;
// Until a loop meets a fault, earlier ones may have this part of the memory.
constexpr std::size_t kEarlierTapesShare = 8;
constexpr std::size_t kMostTapePerMemory = 8;

}  // namespace

void SealedStore::forget(std::uint64_t operation) {
  const std::lock_guard lock(mutex);
  ledger.forget(operation);
  kept.erase(operation);
}

Duration SealedStore::age(Time now) {
  const std::lock_guard lock(mutex);
  Time oldest = now;
  for (const auto& [operation, work] : kept) oldest = std::min(oldest, work.since);
  return now - oldest;
}

void Resumption::begin() {
  const auto* loop = std::get_if<LaunchedLoop>(&launch_.message().kind);
  if (loop == nullptr || loop->tried.operation == 0) return;
  present_ = &loop->tried;
  is_held_ = present_->resumes;
  if (loop->stencil || launch_.is_serial() || launch_.kernel().ordered) return;
  tapes_.resize(launch_.host().threads + 1);
  std::shared_ptr<SealedStore>& store = launch_.host().sealed;
  if (!store) store = std::make_shared<SealedStore>();
  if (present_->number == 1) return;
  const std::lock_guard lock(store->mutex);
  for (SealedWork& work : store->ledger.begin(*present_, launch_.ref().member)) {
    std::ranges::move(work.parts, std::back_inserter(earlier_));
    launch_.report(std::move(work.effects));
  }
}

Tape* Resumption::tape() const {
  Tape* own = tapes_.empty() ? nullptr : tapes_[PinnedBlocks::seat()].get();
  return own != nullptr && own->is_on() ? own : nullptr;
}

Tape& Resumption::make_tape() {
  const std::size_t bytes = std::bit_floor(launch_.working_bytes() / 16);
  return *(tapes_.at(PinnedBlocks::seat()) = std::make_unique<Tape>(
               launch_.pager(), std::clamp(bytes, kSmallestTapePage, kLargestTapePage)));
}

bool Resumption::has_room() const {
  SealedStore& store = *launch_.host().sealed;
  const std::size_t memory = launch_.pager().allowance();
  const std::lock_guard lock(store.mutex);
  std::size_t all = 0;
  std::size_t earlier = 0;
  for (const auto& [operation, work] : store.kept) {
    all += work.bytes;
    earlier += operation != present_->operation ? work.bytes : 0;
  }
  return all / kMostTapePerMemory < memory && (resumes() || earlier < memory / kEarlierTapesShare);
}

// The reports are read under the store's lock, so that later seals never claim less.
void Resumption::seal(std::vector<Tape::Part> parts, const blocks::BlockSets& read) {
  SealedStore& store = *launch_.host().sealed;
  const std::lock_guard lock(store.mutex);
  Outcome effects;
  launch_.with_outcome([&](const Outcome& reported) {
    effects.read = reported.read;
    effects.math_error = reported.math_error;
    effects.made_time = reported.made_time;
    effects.raised_flags = reported.raised_flags;
  });
  SealedWork* work =
      launch_.is_over() ? nullptr : store.ledger.open(*present_, launch_.ref().member);
  if (work == nullptr) return;
  const SealedStore::Kept none{launch_.host().loop.now()};
  SealedStore::Kept& kept = store.kept.try_emplace(present_->operation, none).first->second;
  for (const Tape::Part& part : parts) kept.bytes += part.size;
  add_to(effects.read, read);
  work->effects.add(std::move(effects));
  std::ranges::move(parts, std::back_inserter(work->parts));
}

const Tape::Part* Resumption::take_part() {
  constexpr std::size_t kAhead = 2;
  const std::size_t next = taken_++;
  if (next + kAhead < earlier_.size()) earlier_[next + kAhead].page.ask_ahead();
  return next < earlier_.size() ? &earlier_[next] : nullptr;
}

void Resumption::lose_parts(const Status& cause) {
  launch_.give_up(fault(Code::kBusy, "a worker has lost the work it had kept: {}", cause.message));
  const std::lock_guard lock(launch_.host().sealed->mutex);
  launch_.host().sealed->ledger.drop(*present_, launch_.ref().member);
}

bool Resumption::note_finished(const FinishedIterations& news) {
  const layout::Layout& loop = launch_.pieces()->layout();
  const auto size_of = [&](std::uint64_t block) -> std::uint32_t {
    const bool starts_here = block < loop.block_count() &&
                             launch_.starts().home_of(loop, block) == launch_.host().self.node;
    return starts_here ? loop.indices_of(block).size() : 0;
  };
  const auto add_piece = [&](const PieceRef& piece) {
    resumed_ += piece.count;
    return static_cast<std::uint64_t>(piece.begin | piece.count) <= UINT32_MAX &&
           finished_.add(piece.block_or_chunk, size_of(piece.block_or_chunk), piece.begin,
                         piece.count);
  };
  const auto add_singles = [&](const auto& singles) {
    resumed_ += singles.second.size();
    return finished_.add_singles(singles.first, singles.second,
                                 FinishedIterations::position_bits(loop), size_of);
  };
  const std::lock_guard lock(mutex_);
  return is_held_ && std::ranges::all_of(news.pieces, add_piece) &&
         std::ranges::all_of(news.singles, add_singles);
}

std::uint32_t Resumption::count_sweeps(std::uint32_t quiet_times) {
  if (!resumes() || quiet_times == 0) return quiet_times;
  if (const std::lock_guard lock(mutex_); is_held_.exchange(false)) {
    launch_.report({.iterations = resumed_, .traffic = {.iterations_resumed = resumed_}});
    launch_.add_work();
  }
  return quiet_times - 1;
}

}  // namespace tarn::worker
