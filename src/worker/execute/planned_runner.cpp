#include "worker/execute/planned_runner.hpp"

#include "base/os/cpu_time.hpp"
#include "worker/execute/guard_page.hpp"
#include "worker/execute/thread_scheduler.hpp"
#include "worker/execute/value_space.hpp"

namespace tarn::worker {
namespace {

namespace planned = detail::planned;

constexpr Index kPlannedInFiber = 1 << 15;
constexpr Index kInspectedAtOnce = 32;
constexpr std::size_t kMostNoted =
    kInspectedAtOnce * (planned::kMostReads + planned::kMostWrites + 1);
// Pieces that wait can't go to another thread or worker.
constexpr std::size_t kMostWaitingAlone = 64, kMostWaiting = 2;

[[gnu::noipa]] bool call_for_plan_with_exit(void** exit, detail::staged::Stages::Run stage,
                                            const void* state, detail::staged::Batch& batch,
                                            void* results) {
  if (__builtin_setjmp(exit) != 0) return false;
  stage(state, batch, results);
  return true;
}

planned::Stream stream_from(const std::byte* first, Index row_bytes) {
  return {planned::Word{reinterpret_cast<Index>(first)}, planned::Word{row_bytes}};
}

void set_iterations(planned::Box& box, const Point4& first, Index rows, Index count) {
  for (int a = 0; a < kMaxRank; ++a) box.first[a] = planned::Word{first[a]};
  box.rows = rows;
  box.count = count;
}

}  // namespace

PlannedRunner::PlannedRunner(ThreadScheduler& thread)
    : thread_(thread),
      launch_(thread.launch()),
      planned_(launch_.planned()),
      is_on_(planned_ != nullptr && planned_->supply() != nullptr) {
  if (planned_ != nullptr && planned_->is_young()) began_ns_ = os::thread_cpu_ns();
}

void PlannedRunner::note_rest() {
  if (!began_ns_) return;
  double spent_ns = os::thread_cpu_ns() - *std::exchange(began_ns_, std::nullopt);
  // In a convoy, the thread has run other loops too.
  if (launch_.message().members > 1)
    spent_ns = std::min(spent_ns, launch_.turns_ns() / launch_.threads());
  planned_->plan().note_work(spent_ns, thread_.cursor().started());
}

void PlannedRunner::give_up() { is_on_ = false; }

PlannedRunner::Advance PlannedRunner::advance() {
  Cursor& cursor = thread_.cursor();
  if ((!is_on_ && waiting_.empty()) || cursor.has_rest()) return Advance::kNone;
  if (launch_.has_failed() || launch_.is_paging()) is_on_ = false;
  if (!take_piece()) {
    drafts_.clear();
    return waiting_.empty() ? Advance::kNone : Advance::kWaits;
  }
  if (is_on_) {
    thread_.fibers().start({.kind = FiberState::Kind::kPlanned});
    if (!is_on_) planned_->plan().give_up();
  }
  if (piece_ || !is_on_) drafts_.clear();
  if (piece_) cursor.put_back(*std::exchange(piece_, std::nullopt));
  return Advance::kWorked;
}

const Supply::Supplied* PlannedRunner::find(const Piece& piece) const {
  const auto found = planned_->supply()->pieces.find(key_of(piece));
  return found != planned_->supply()->pieces.end() ? &found->second : nullptr;
}

// Takes one that need not wait.
bool PlannedRunner::take_piece() {
  const std::size_t most_waiting = launch_.threads() == 1 ? kMostWaitingAlone : kMostWaiting;
  while (waiting_.empty() || (is_on_ && !planned_->has_all())) {
    if (!is_on_ || waiting_.size() == most_waiting) return false;
    piece_ = launch_.pieces()->next_in_rows(planned_->piece_iterations());
    if (!piece_) return false;
    const Supply::Supplied* supplied = find(*piece_);
    if (supplied == nullptr || supplied->is_all_here || planned_->has_all()) return true;
    waiting_.push_back(*std::exchange(piece_, std::nullopt));
  }
  piece_ = waiting_.front();
  waiting_.pop_front();
  return true;
}

void PlannedRunner::run() {
  // Any access that the compiler has left in its general form goes to the runtime, which refuses
  // it.
  detail::context.written = ~std::uint64_t{0};
  thread_.ambient().begin();
  for (Index done = 0; thread_.ambient().may_move();) {
    detail::context.index = piece_->iterations.at(0);
    const Supply::Supplied* supplied = find(*piece_);
    if (supplied == nullptr) inspect();
    if (supplied == nullptr || !supplied->plan || !run_piece(*supplied)) break;
    done += std::exchange(piece_, std::nullopt)->iterations.count;
    const InRuntime in_runtime;
    if (done >= kPlannedInFiber || launch_.is_over() || !take_piece()) break;
  }
  thread_.ambient().end();
}

// False if it left.
bool PlannedRunner::call(detail::staged::Stages::Run stage, const void* state, std::byte* results) {
  std::array<void*, 5> exit{};
  thread_.fibers().state().window_exit = exit.data();
  return call_for_plan_with_exit(exit.data(), stage, state, thread_.executor().plan_batch(),
                                 results) &&
         is_on_;
}

void PlannedRunner::inspect() {
  const InRuntime in_runtime;
  LoopPlan& plan = planned_->plan();
  if (!Pieces::is_in_rows(*piece_, planned_->piece_iterations()) || !plan.wants_more(launch_))
    return;
  if (!std::exchange(is_proved_pure_, true) &&
      !call(launch_.kernel().stages->prove_pure, launch_.state(), nullptr))
    return give_up();

  const auto find_array = [this](Slot slot) {
    const View* view = launch_.blocks().view(slot);
    return view != nullptr ? view->array : nullptr;
  };
  PiecePlanner planner(*piece_, launch_.pieces()->layout(), find_array);
  StateWords words = plan.words_in(launch_);
  const auto noted = std::make_unique_for_overwrite<planned::Noted[]>(kMostNoted);
  planned::Box& box = thread_.executor().plan_batch().box;
  box.end = noted.get() + kMostNoted;
  const detail::Stretch& iterations = piece_->iterations;
  const Index row = iterations.lattice.count[kMaxRank - 1];
  for (Index done = 0, count = 0; done < iterations.count; done += count) {
    count = std::min(
        {kInspectedAtOnce, iterations.count - done, row - (iterations.begin + done) % row});
    if (!inspect_row(iterations.at(done), count, words) || !planner.add({noted.get(), box.next}))
      return plan.add(launch_, words, key_of(*piece_), nullptr);
  }
  plan.add(launch_, words, key_of(*piece_), planner.finish());
}

// Each word of the state lies on the guard page, at a place of its own, until it is loaded. It is
// then added to `words`. A value lies at the page's start.
bool PlannedRunner::inspect_row(const Point4& first, Index count, StateWords& words) {
  const detail::staged::Stages& stages = *launch_.kernel().stages;
  planned::Box& box = thread_.executor().plan_batch().box;
  set_iterations(box, first, 1, count);
  const auto* const hidden =
      static_cast<const planned::StateWord*>(guard_page()) + planned::kMostStateWords;
  std::array<const planned::StateWord*, planned::kMostStateWords> pointers;
  for (std::size_t place = 0; place < stages.state_words; ++place) pointers[place] = hidden + place;
  while (true) {
    for (const auto& [place, word] : words) pointers[place] = &word;
    box.next = box.end - kMostNoted;
    take_guard_fault();
    if (call(stages.inspect, stages.state_words > 0 ? pointers.data() : launch_.state(), nullptr))
      return true;
    const std::size_t place =
        (take_guard_fault() - reinterpret_cast<std::uintptr_t>(hidden)) / sizeof *hidden;
    if (place >= stages.state_words || !words.emplace(place, state_word(launch_, place)).second)
      return false;
  }
}

bool PlannedRunner::run_piece(const Supply::Supplied& supplied) {
  const PiecePlan& plan = *supplied.plan;
  if (values_.size() < piece_->iterations.count * launch_.kernel().value_size) {
    const InRuntime in_runtime;
    values_ = space_for_values(launch_.kernel(), piece_->iterations.count);
  }
  workspace::poison_in_tests(values_.bytes());
  if (!open_targets(plan) || !locate_sources(supplied)) return false;
  const PiecePlan::Read* reads = plan.reads.data();
  const std::uint32_t* writes = plan.writes.data();
  const Time began = launch_.host().loop.now();
  for (const PiecePlan::Box& box : plan.boxes) {
    const bool has_effect = box.writes > 0 || launch_.kernel().value_size > 0;
    if (has_effect && !run_box(plan, box, reads, writes)) return give_up(), false;
    reads += box.reads;
    writes += box.writes;
  }
  thread_.outcome().traffic.dense_ns +=
      static_cast<double>((launch_.host().loop.now() - began).count());
  end_piece(plan);
  return true;
}

bool PlannedRunner::open_targets(const PiecePlan& plan) {
  const InRuntime in_runtime;
  targets_.clear();
  // The last piece's stay open until now, as closing a draft counts all its block's marks.
  const std::size_t earlier = drafts_.size();
  for (const PiecePlan::Target& target : plan.targets) {
    const workspace::BlockKey key{target.slot, *piece_->block};
    if (!launch_.blocks().is_home_of(key)) return false;
    Result<workspace::DenseWrites> draft =
        target.adds ? launch_.writes().own_terms(key) : launch_.writes().dense_writes(key);
    if (!draft.ok()) return false;
    const workspace::OpenArray& array = *launch_.blocks().view(target.slot)->array;
    const auto size = static_cast<Index>(target.adds ? sizeof(Bits) : array.element_size);
    targets_.push_back({draft->values(), size, size * array.spec.layout.block[kMaxRank - 1]});
    drafts_.push_back(std::move(*draft));
  }
  drafts_.erase(drafts_.begin(), drafts_.begin() + static_cast<std::ptrdiff_t>(earlier));
  return true;
}

bool PlannedRunner::locate_sources(const Supply::Supplied& supplied) {
  using enum Supply::Origin::Kind;
  const InRuntime in_runtime;
  const std::vector<PiecePlan::Source>& sources = supplied.plan->sources;
  for (std::size_t k = 0; k < sources.size(); ++k) {
    const workspace::BlockKey& key = sources[k].key;
    const bool is_at_home = supplied.origins[k].kind == kHome;
    if (is_at_home && launch_.blocks().view(key.first)->find(key.second) != nullptr) continue;
    thread_.reads().note(key, is_at_home);
    // The whole thread waits. This fiber must never be suspended, as the next would use its state.
    if (is_at_home && !launch_.blocks().load(key).ok()) return false;
  }
  // This comes last, as bringing one block may let others go.
  sources_.clear();
  for (std::size_t k = 0; k < sources.size(); ++k) {
    const Supply::Origin& origin = supplied.origins[k];
    const View& view = *launch_.blocks().view(sources[k].key.first);
    const std::byte* first =
        origin.kind == kHome ? view.find(sources[k].key.second) : planned_->find(origin);
    if (first == nullptr) return false;
    const bool is_part = origin.kind == kHalo;
    const auto size = static_cast<Index>(view.array->element_size);
    const Index row = (is_part ? sources[k].count : view.array->spec.layout.block)[kMaxRank - 1];
    sources_.push_back({first, size, row * size, is_part});
  }
  return true;
}

bool PlannedRunner::run_box(const PiecePlan& plan, const PiecePlan::Box& box,
                            const PiecePlan::Read* reads, const std::uint32_t* writes) {
  planned::Box& given = thread_.executor().plan_batch().box;
  set_iterations(given, box.first, box.rows, box.count);
  given.stream_count = planned::kMostWrites + box.reads;
  const std::size_t value_size = launch_.kernel().value_size;
  given.results_in_row = value_size > 0 ? piece_->iterations.lattice.count[kMaxRank - 1] : 0;
  for (std::size_t k = 0; k < box.reads; ++k) {
    const PiecePlan::Read& read = reads[k];
    const Located& source = sources_[read.source];
    const std::byte* first =
        source.first + (source.is_part ? read.in_part : read.in_block) * source.size;
    planned::Stream& stream = given.streams[planned::kMostWrites + k];
    stream = stream_from(first, read.descends ? source.row_bytes : 0);
    if (read.advances) continue;
    // One element for a whole row, such as a latitude's cosine.
    const InRuntime in_runtime;
    const Index rows = read.descends ? box.rows : 1, row_bytes = box.count * source.size;
    spread_.resize(planned::kMostReads);
    spread_[k].resize(std::max<std::size_t>(spread_[k].size(), rows * row_bytes));
    const ElementType type = launch_.array(plan.sources[read.source].key.first).spec.type;
    with_element_type(type, [&, count = box.count]<class T>(T element) {
      for (Index row = 0; row < rows; ++row) {
        std::memcpy(&element, first + row * source.row_bytes, sizeof element);
        std::fill_n(reinterpret_cast<T*>(spread_[k].data() + row * row_bytes), count, element);
      }
    });
    stream = stream_from(spread_[k].data(), read.descends ? row_bytes : 0);
  }
  for (std::size_t k = 0; k < box.writes; ++k) {
    const Located& target = targets_[writes[k]];
    given.streams[k] = stream_from(target.first + box.offset * target.size, target.row_bytes);
  }
  return call(launch_.kernel().stages->planned, launch_.state(),
              values_.data() + box.position * value_size);
}

void PlannedRunner::end_piece(const PiecePlan& plan) {
  const InRuntime in_runtime;
  for (std::size_t k = 0; k < drafts_.size(); ++k)
    for (const auto& [offset, count] : plan.targets[k].runs)
      std::memset(drafts_[k].marks() + offset, static_cast<int>(detail::Mark::kWritten), count);
  const detail::Kernel& kernel = launch_.kernel();
  const auto& [lattice, begin, count, listed] = piece_->iterations;
  for (Index done = 0; kernel.fold != nullptr && done < count; done += kPieceIterations) {
    Partial partial;
    kernel.fold(launch_.state(), values_.data() + done * kernel.value_size,
                {lattice, begin + done, std::min(kPieceIterations, count - done)}, partial.bytes);
    thread_.partials().add(std::move(partial));
  }
  thread_.outcome().iterations += count;
  thread_.outcome().traffic.iterations_planned += count;
}

}  // namespace tarn::worker
