#include "worker/execute/dense_rows.hpp"

#include <algorithm>

#include "base/check.hpp"
#include "base/exact/modes.hpp"
#include "tarn/detail/vectors.hpp"
#include "worker/execute/body_fibers.hpp"
#include "worker/execute/frames.hpp"
#include "worker/execute/reads.hpp"

namespace tarn::worker {
namespace {

using detail::context;
using detail::interior::RowPart;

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

// Nothing if it has left the row.
[[gnu::noipa]] std::optional<RowPart> call_interior_with_exit(void** exit,
                                                              detail::interior::Run run,
                                                              const void* state, Index end,
                                                              Index results) {
  if (__builtin_setjmp(exit) != 0) return std::nullopt;
  const auto& [i, j, k, first] = context.index;
  return run(state, &context, i, j, k, first, end, results, true);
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

DenseRows::DenseRows(Launch& launch, Reads& reads)
    : launch_(launch), reads_(reads), run_interior_(launch.kernel().run_interior) {
  if (launch.kernel().run_dense_row == nullptr || launch.is_serial() || !has_vectors() ||
      exact::tells_versions_apart(launch.message().job.ambient.thread.modes))
    give_up();
}

Index DenseRows::run(Cursor& cursor) {
  const detail::Row& row = cursor.row();
  if (!examined_) choose_version();
  if (row.step != 1) give_up();
  if (pause_ > 0) return std::min(pause_, row.count);
  if (run_interior_ != nullptr) {
    if (const std::optional<Index> general = run_interior(cursor)) return *general;
  }
  const detail::Lattice& lattice = cursor.piece()->piece.iterations.lattice;
  const Index begin = lattice.first[kLast] + before_;
  const Index end = lattice.first[kLast] + lattice.count[kLast] - after_;
  if (row.first < begin) return std::min(begin - row.first, row.count);
  if (row.first >= end) return row.count;

  for (Index count = std::min(end - row.first, row.count);;) {
    const Index first = row.first;
    const Index margins = before_ + after_;
    begin_attempt(cursor, count);
    const bool has_ended = attempt(count, row.results);
    const Index done = has_ended ? count : exit_.at - first;
    end_attempt(cursor, done, !has_ended);
    if (done == count) return row.first == end ? row.count : 0;
    if (exit_.lacks_terms) {
      if (open_terms(*cursor.piece()->targets, exit_.slot)) return 0;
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

// Gives what run() is to give, or nothing if the row has no interior here.
std::optional<Index> DenseRows::run_interior(Cursor& cursor) {
  const detail::Row& row = cursor.row();
  const Index first = row.first;
  if (std::exchange(is_look_due_, false)) look_for_halo(cursor.piece()->piece);
  if (interior_first_ > first && interior_first_ - first < kShortestRow)
    return interior_first_ - first;
  const Index results = reinterpret_cast<Index>(row.results) -
                        first * static_cast<Index>(launch_.kernel().value_size);
  begin_attempt(cursor, row.count);
  const std::optional<RowPart> part = call_interior_with_exit(
      jump_.data(), run_interior_, launch_.state(), first + row.count, results);
  const Index reached = !part ? exit_.at : part->first == first ? part->end : first;
  const Index done = std::max<Index>(reached - first, 0);
  end_attempt(cursor, done, !part);
  in_interiors_ += done;
  if (!part) return pause(), 0;
  has_interior_ = part->first != RowPart::kNever;
  if (done > 0) return row.count < kShortestRow ? row.count : 0;
  if (!has_interior_) return run_interior_ = nullptr, std::nullopt;
  if (part->first >= part->end || part->first - first >= kShortestRow) return std::nullopt;
  interior_first_ = part->first;
  return part->first - first;
}

// It finds all the rows that a block needs from elsewhere, before any copy hides that they are few.
void DenseRows::look_for_halo(const Piece& piece) {
  looked_over_ = piece.block;
  const detail::Lattice& all = piece.iterations.lattice;
  reads_.look_for_rows(true);
  for (Index position = 0; position < all.size(); position += all.count[kLast]) {
    const auto [i, j, k, first] = all.at(position);
    run_interior_(launch_.state(), &context, i, j, k, first, first + all.count[kLast], 0, false);
  }
  reads_.look_for_rows(false);
}

bool DenseRows::will_look_for_halo(const Piece& piece) {
  if (!has_interior_ || piece.block == looked_over_) return false;
  pause_ = 0;
  return is_look_due_ = true;
}

bool DenseRows::is_at_end_in(const Piece& piece) const {
  constexpr Index kEnd = kShortestRow / 2;
  const detail::Lattice& all = piece.iterations.lattice;
  const Index along = context.index[kLast] - all.first[kLast];
  return has_interior_ && (along < kEnd || along >= all.count[kLast] - kEnd);
}

void DenseRows::begin_attempt(const Cursor& cursor, Index count) {
  const BlockTargets& targets = *cursor.piece()->targets;
  if (!targets.terms.empty()) attempt_ = {&targets, context.index, count};
  if (--until_timed_ == 0) timed_from_ = launch_.host().loop.now();
}

void DenseRows::end_attempt(Cursor& cursor, Index done, bool has_left) {
  if (until_timed_ == 0) {
    until_timed_ = kAttemptsForOneTimed;
    if (!has_left) spent_ += (launch_.host().loop.now() - timed_from_) * kAttemptsForOneTimed;
  }
  if (const BlockTargets* targets = std::exchange(attempt_.targets, nullptr); targets && has_left) {
    attempt_.first[kLast] += done;
    targets->drop_terms(attempt_.first, 1);
  }
  cursor.skip(done);
  if (done >= kWorthwhile) next_pause_ = 1, longest_pause_ = kFirstLongestPause;
}

void DenseRows::report(Traffic& traffic) {
  traffic.iterations_in_interiors += std::exchange(in_interiors_, 0);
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
  has_interior_ = false;
  reads_.look_for_rows(false);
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
  const bool ended = call_with_exit(jump_.data(), run_row_, launch_.state(), count, results);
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
