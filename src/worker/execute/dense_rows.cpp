#include "worker/execute/dense_rows.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/exact/modes.hpp"
#include "tarn/detail/vectors.hpp"
#include "worker/execute/body_fibers.hpp"
#include "worker/execute/frames.hpp"

namespace tarn::worker {
namespace {

using detail::context;

constexpr int kLast = kMaxRank - 1;
constexpr Index kWidestMargin = 64;
constexpr Index kWorthwhile = 16;  // Iterations that pay for leaving a row.
constexpr Index kLongestDensePause = Index{1} << 16;

[[gnu::noipa]] bool call_with_exit(void** exit, DenseRows::RunRow run_row, const void* state,
                                   Index count, void* results) {
  if (__builtin_setjmp(exit) != 0) return false;
  run_row(state, count, results);
  return true;
}

bool has_vectors() {
#ifdef __x86_64__
  static const bool kHas = detail::vector_level() > 0;
  return kHas;
#else
  return true;
#endif
}

}  // namespace

DenseRows::DenseRows(Launch& launch) : launch_(launch) {
  if (launch.kernel().run_dense_row == nullptr || launch.is_serial() || !has_vectors() ||
      exact::tells_versions_apart(launch.message().job.ambient.thread.modes))
    give_up();
}

Index DenseRows::run(Cursor& cursor) {
  const detail::Row& row = cursor.row();
  if (!examined_) choose_version();
  if (row.step != 1) give_up();
  if (pause_ > 0) return std::min(pause_, row.count);
  const detail::Lattice& lattice = cursor.piece()->piece.iterations.lattice;
  const Index begin = lattice.first[kLast] + before_;
  const Index end = lattice.first[kLast] + lattice.count[kLast] - after_;
  if (row.first < begin) return std::min(begin - row.first, row.count);
  if (row.first >= end) return row.count;

  for (Index count = std::min(end - row.first, row.count);;) {
    const Index first = row.first;
    const Index margins = before_ + after_;
    BlockTargets& targets = *cursor.piece()->targets;
    if (!targets.terms.empty()) attempt_ = {&targets, context.index, count};
    const Index done = attempt(count, row.results) ? count : exit_.at - first;
    if (std::exchange(attempt_.targets, nullptr) != nullptr && done < count) {
      attempt_.first[kLast] += done;
      targets.drop_terms(attempt_.first, 1);
    }
    cursor.skip(done);
    if (done >= kWorthwhile) next_pause_ = 1, longest_pause_ = kFirstLongestPause;
    if (done == count) return row.first == end ? row.count : 0;
    if (exit_.lacks_terms) {
      if (open_terms(targets, exit_.slot)) return 0;
      break;
    }
    count = cut_for(exit_, first, count) - done;
    if (before_ + after_ > margins) return 0;
    if (count < kShortestRow) break;
    context.index[kLast] = row.first;
  }
  pause();
  return 0;
}

void DenseRows::report(Traffic& traffic) {
  traffic.dense_ns += static_cast<double>(std::exchange(spent_, {}).count());
}

bool DenseRows::open_terms(BlockTargets& targets, Slot slot) {
  const View* view = launch_.blocks().view(slot);
  const layout::Layout& loop = launch_.pieces()->layout();
  // A float's term is a double, and widening a tiny one could flush it to zero.
  if (view == nullptr || view->array->spec.layout != loop.spec() || loop.is_cyclic() ||
      !targets.block || !launch_.blocks().is_home_of({slot, *targets.block}) ||
      !launch_.resumption().may_write_in_place() ||
      exact::current_modes() != exact::Modes::kDefault)
    return false;
  const InRuntime in_runtime;
  return targets.open_terms(launch_, *view->array).ok();
}

void DenseRows::give_up() {
  pause_ = kForEver;
  if (const BlockTargets* targets = std::exchange(attempt_.targets, nullptr))
    targets->drop_terms(attempt_.first, attempt_.count);
}

void DenseRows::choose_version() {
  run_row_ = launch_.kernel().run_wide_row;
  if (run_row_ != nullptr && detail::vector_level() > 1) attempt(0, nullptr);
  if (examined_) return;
  run_row_ = launch_.kernel().run_dense_row;
  attempt(0, nullptr);
}

void DenseRows::pause() {
  pause_ = next_pause_;
  next_pause_ = pause_ < longest_pause_ ? 2 * pause_ : 1;
  if (pause_ == longest_pause_) longest_pause_ = std::min(2 * longest_pause_, kLongestDensePause);
}

bool DenseRows::attempt(Index count, std::byte* results) {
  // Any access that the compiler has left in its general form goes to the runtime, which refuses
  // it.
  context.written = ~std::uint64_t{0};
  const bool is_timed = --until_timed_ == 0;
  if (is_timed) until_timed_ = kAttemptsForOneTimed;
  const Time began = is_timed ? launch_.host().loop.now() : Time{};
  const bool ended = call_with_exit(jump_.data(), run_row_, launch_.state(), count, results);
  if (is_timed && ended) spent_ += (launch_.host().loop.now() - began) * kAttemptsForOneTimed;
  context.written = 0;
  return ended;
}

// How many of the iterations that were tried would not have left in that way.
Index DenseRows::cut_for(const Exit& exit, Index first, Index count) {
  const View* view = launch_.blocks().view(exit.slot);
  if (view == nullptr) return 0;
  if (exit.distance < 0 && exit.distance >= -kWidestMargin)
    before_ = std::max(before_, -exit.distance);
  if (exit.distance <= kWidestMargin) after_ = std::max(after_, exit.distance);

  const catalog::LayoutSpec& spec = view->array->spec.layout;
  const auto read = static_cast<Index>(static_cast<std::uint64_t>(first) + exit.distance);
  if (read < 0 || read >= spec.extents[kLast]) return 0;
  const Index fitting =
      std::min(spec.block[kLast] - read % spec.block[kLast], spec.extents[kLast] - read);
  return fitting < count ? fitting : 0;
}

void DenseRows::leave_row(Index at, Slot slot, Index distance) {
  exit_ = {at, slot, distance};
  __builtin_longjmp(jump_.data(), 1);
}

void DenseRows::leave_row_for_terms(Index at, Slot slot) {
  exit_ = {.at = at, .slot = slot, .lacks_terms = true};
  __builtin_longjmp(jump_.data(), 1);
}

void DenseRows::examine(const void* return_address) {
  TARN_CHECK(!std::exchange(examined_, true));  // Or a version that ruled itself out has been run.
  if (!is_bare_frame(return_address, reinterpret_cast<const void*>(&call_with_exit))) give_up();
}

}  // namespace tarn::worker
