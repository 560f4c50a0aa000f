#include "worker/execute/iteration_writes.hpp"

#include "base/exact/modes.hpp"
#include "base/thresholds.hpp"
#include "worker/execute/batch_places.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

using detail::context;
using detail::Write;
using layout::Place;
using Kind = FiberState::Kind;

constexpr std::size_t kMostPooledBytes = 1024;  // For each of many iterations.

// Of any write but one to a run.
void note_write(Slot slot) {
  context.written |= bit_of(slot);
  context.box.slots &= ~bit_of(slot);
}

}  // namespace

IterationWrites::IterationWrites(ThreadScheduler& thread)
    : thread_(thread),
      launch_(thread.launch()),
      fiber_(thread.fibers().state()),
      most_own_writes_(launch_.workspace().most_own_writes()),
      may_increment_(launch_.message().slots) {}

void IterationWrites::assign(Slot slot, const Point4& index, Bits value) {
  const View& view = thread_.fibers().checked_view(slot, index);
  // The top of a column has the index of the iteration that writes it, but is not its own element.
  const bool is_own = index[kMaxRank - 1] == context.index[kMaxRank - 1] &&
                      index == context.index && launch_.pieces() != nullptr &&
                      view.array->spec.layout.rank == launch_.pieces()->layout().spec().rank;
  const bool is_first = (context.written & bit_of(slot)) == 0;
  if (workspace::OwnRuns* runs =
          is_own && (is_first || runs_of(slot) == nullptr) ? nullptr : runs_for(view, index, 0))
    return runs->assign(index, value);
  const Place place = view.array->layout.place_of(index);
  if (!is_own) return own_writes(slot).assign(slot, place, value);
  if (is_first && own_element(view, place, true).value == nullptr &&
      context.targets[slot].is_logged && log(*view.array, place, Write::Kind::kAssignment, value))
    return;
  assign(view, place, value);
}

workspace::OwnRuns* IterationWrites::runs_of(Slot slot) {
  if (fiber_.writes == nullptr || fiber_.writes->all_runs().empty()) return nullptr;
  take_back_logged();
  if (Team::member() == nullptr) at_hand = fiber_.writes;
  return fiber_.writes->runs_of(slot);
}

bool IterationWrites::put(const View& view, const layout::Region& box, const std::byte* values,
                          bool is_last) {
  workspace::OwnRuns* runs = runs_for(
      view, box.first,
      is_last ? std::nullopt : std::optional(detail::Lattice{.count = box.extents}.size()));
  if (runs == nullptr) return false;
  for (int a = 0; a < kMaxRank; ++a) context.box.cover(a, box.first[a] + box.extents[a] - 1);
  workspace::for_each_line(box, [&](const workspace::Line& line) {
    runs->assign(line, std::exchange(values, values + line.count * view.array->element_size));
  });
  return true;
}

// Null if the array's assignments must be kept element by element. If there are to be `more`, that
// is also so once they would be too scattered or too many. They begin at `first`.
workspace::OwnRuns* IterationWrites::runs_for(const View& view, const Point4& first,
                                              std::optional<std::size_t> more) {
  thread_.fibers().check_may_wait();
  const Slot slot = view.array->spec.slot;
  if ((context.written & bit_of(slot)) == 0) {
    context.written |= bit_of(slot);
    held_writes().begin_runs(*view.array);
    if (context.box.slots == 0) context.box = {0, first, first};
    context.box.slots |= bit_of(slot);
  } else if (has_only_shared_bit(view)) {
    held_writes().begin_runs(*view.array);
  }
  for (int a = 0; a < kMaxRank; ++a) context.box.cover(a, first[a]);
  workspace::OwnRuns* runs = runs_of(slot);
  if (runs == nullptr || !more ||
      (!runs->are_scattered() && fiber_.writes->count() + *more <= most_own_writes_))
    return runs;
  fiber_.writes->dissolve(*runs);
  return nullptr;
}

// Whether the iteration has not written the array, but another whose slot has the same bit.
bool IterationWrites::has_only_shared_bit(const View& view) {
  const Slot slot = view.array->spec.slot;
  if (launch_.message().slots <= 64) return false;
  take_back_logged();
  if (fiber_.writes != nullptr && (fiber_.writes->lists(slot) || fiber_.writes->runs_of(slot)))
    return false;
  const layout::Layout& layout = view.array->layout;
  return !layout.contains(context.index) || !has_written(view, layout.place_of(context.index));
}

void IterationWrites::dissolve_runs() {
  while (fiber_.writes != nullptr && !fiber_.writes->all_runs().empty())
    fiber_.writes->dissolve(fiber_.writes->all_runs().back());
}

void IterationWrites::assign(const View& view, Place place, Bits value) {
  const Slot slot = view.array->spec.slot;
  take_back_logged();
  if (workspace::OwnRuns* runs = runs_of(slot)) fiber_.writes->dissolve(*runs);
  const OwnElement own = is_listed(slot, place) ? OwnElement{} : own_element(view, place, true);
  if (own.value == nullptr) return own_writes(slot).assign(slot, place, value);
  view.array->store(own.value, 0, value);
  *own.mark = detail::Mark::kWritten;
  note_write(slot);
}

void IterationWrites::add(Slot slot, const Point4& index, Write::Kind kind, Bits increment) {
  const workspace::OpenArray& array = *thread_.fibers().checked_view(slot, index).array;
  const Place place = array.layout.place_of(index);
  may_increment_[slot] = detail::Mark::kWritten;
  if (!log(array, place, kind, increment))
    own_writes(slot).add(array, place, {.kind = kind, .bits = increment});
}

// False if the iteration may not use the log.
bool IterationWrites::log(const workspace::OpenArray& array, Place place, Write::Kind kind,
                          Bits bits) {
  detail::WriteLog& log = context.log;
  if (fiber_.kind >= Kind::kFold) return false;
  const auto size = static_cast<std::size_t>(threshold(Threshold::kLoggedWrites));
  if (log.own >= size / 2) set_aside();
  if (log_.empty()) {
    log_.resize(size);
    open_log();
  }
  if (log.next == log.end) drain_log();
  log.add({array.spec.slot, kind, static_cast<std::uint32_t>(place.block),
           place.offset + workspace::low_shift(array, place.block), bits});
  note_write(array.spec.slot);
  return true;
}

Bits IterationWrites::read(const View& view, const Point4& index, Place place) {
  thread_.fibers().check_may_wait();
  if (fiber_.sample != nullptr) ++fiber_.sample->reads;
  take_back_logged();
  if (workspace::OwnRuns* runs = runs_of(view.array->spec.slot)) {
    if (runs->can_find(index)) {
      const std::byte* value = runs->find(index);
      return value != nullptr ? view.array->load(value, 0) : thread_.reads().read(view, place);
    }
    fiber_.writes->dissolve(*runs);
  }
  const auto beneath = [&] {
    const OwnElement own = own_element(view, place, false);
    return own.is_assigned() ? view.array->load(own.value, 0) : thread_.reads().read(view, place);
  };
  return fiber_.writes != nullptr ? fiber_.writes->read(*view.array, place, beneath) : beneath();
}

bool IterationWrites::has_written() {
  take_back_all();
  for (Slot slot = 0; slot < launch_.message().slots; ++slot) {
    const View* view = launch_.blocks().view(slot);
    if (view != nullptr && view->array->layout.contains(context.index) &&
        has_written(*view, view->array->layout.place_of(context.index)))
      return true;
  }
  return fiber_.writes != nullptr && !fiber_.writes->entries().empty();
}

void IterationWrites::open_log() {
  context.log = {log_.data(), log_.data() + (fiber_.kind < Kind::kFold ? log_.size() : 0),
                 may_increment_.data()};
}

void IterationWrites::close_log() {
  // A shipped call that has any left has failed.
  if (fiber_.kind == Kind::kCall) context.log.next -= context.log.own;
  context.log.own = 0;
  if (context.log.next != log_.data()) drain_log();
  context.log = {};
  context.box.slots = 0;
  at_hand = nullptr;
}

// All but the running iteration's.
void IterationWrites::drain_log() {
  detail::WriteLog& log = context.log;
  Write* own = log.next - log.own;
  pass_on(std::span(log_.data(), own));
  log.next = std::copy(own, log.next, log_.data());
  make_room();
}

void IterationWrites::pass_on(std::span<const Write> logged) {
  RecordOutbox& records = thread_.record_outbox();
  const std::size_t room = outbox_bytes();
  const bool is_plain = exact::current_modes() == exact::Modes::kDefault;
  for (const Write& write : logged) {
    if (write.kind == Write::Kind::kAssignment) {
      records.add_write(write, exchange::RecordType::Kind::kWrite, write.bits);
    } else if (!outbox_.try_add(write, launch_.workspace(), room, is_plain)) {
      records.add_write(write, exchange::RecordType::Kind::kIncrement,
                        workspace::term_of(launch_.array(write.slot).spec.type, write));
    }
  }
}

void IterationWrites::set_aside() {
  detail::WriteLog& log = context.log;
  std::vector<Write>& aside = held_writes().set_aside;
  // More are merged by element, to bound their memory.
  if (std::cmp_greater(aside.size() + log.own, threshold(Threshold::kWritesSetAside)))
    return take_back();
  aside.insert(aside.end(), log.next - log.own, log.next);
  log.next -= std::exchange(log.own, 0);
}

void IterationWrites::take_back() {
  detail::WriteLog& log = context.log;
  const std::uint64_t count = std::exchange(log.own, 0);
  log.next -= count;
  std::vector<Write> logged = std::exchange(held_writes().set_aside, {});
  logged.insert(logged.end(), log.next, log.next + count);
  for (const Write& write : logged) {
    const workspace::OpenArray& array = *launch_.blocks().view(write.slot)->array;
    const Place place{write.block, write.place - workspace::low_shift(array, write.block)};
    workspace::OwnWrites& writes = own_writes(write.slot);
    write.kind != Write::Kind::kAssignment ? writes.add(array, place, write)
                                           : writes.assign(write.slot, place, write.bits);
  }
  logged.clear();
  fiber_.writes->set_aside = std::move(logged);
}

HeldWrites& IterationWrites::held_writes() {
  context.attention = true;
  if (fiber_.writes == nullptr) fiber_.writes = own_writes_.take();
  return *fiber_.writes;
}

workspace::OwnWrites& IterationWrites::own_writes(Slot slot) {
  thread_.fibers().check_may_wait();
  take_back_logged();
  note_write(slot);
  if (workspace::OwnRuns* runs = held_writes().runs_of(slot)) fiber_.writes->dissolve(*runs);
  if (fiber_.writes->entries().size() > most_own_writes_) [[unlikely]] {
    if (thread_.launch().is_serial())
      thread_.launch().ask_for_caller("one iteration writes very many elements");
    thread_.fibers().refuse(
        fmt::format("one iteration may write at most {} elements here. Spread them over a forall",
                    most_own_writes_));
  }
  return *fiber_.writes;
}

IterationWrites::OwnElement IterationWrites::own_element(const View& view, Place place,
                                                         bool create) {
  if (fiber_.kind > Kind::kIteration || fiber_.piece == nullptr) return {};
  const workspace::OpenArray& array = *view.array;
  BlockTargets& targets = *fiber_.piece->targets;
  const std::optional<workspace::DenseWrites>& dense = targets.dense[array.spec.slot];
  if (targets.block != place.block) return {};
  if (!dense && (!create || array.spec.layout != launch_.pieces()->layout().spec())) return {};
  if (!dense && (thread_.reads().route(view, place.block).home != launch_.host().self.node ||
                 !launch_.resumption().may_write_in_place())) {
    targets.inlined[array.spec.slot].is_logged = !array.layout.is_cyclic();
    return {};
  }
  const Place own = array.layout.place_of(context.index);
  if (own.block != place.block || own.offset != place.offset) return {};
  if (!targets.open(launch_, array).ok()) thread_.fibers().quit();
  return {dense->values() + place.offset * array.element_size, dense->marks() + place.offset};
}

void IterationWrites::export_to(CallRecords& records) {
  take_back_all();
  if (context.written == 0) return;
  for (Slot slot = 0; fiber_.kind != Kind::kCall && slot < launch_.message().slots; ++slot) {
    const View* view =
        (context.written & bit_of(slot)) != 0 ? launch_.blocks().view(slot) : nullptr;
    if (view == nullptr || !view->array->layout.contains(context.index)) continue;
    const Place place = view->array->layout.place_of(context.index);
    if (const OwnElement own = own_element(*view, place, false); own.is_assigned())
      records.add({slot, place, view->array->load(own.value, 0)});
  }
  if (fiber_.writes == nullptr) return;
  for (const auto& entry : fiber_.writes->entries()) records.add(entry);
}

void IterationWrites::import_from(const CallRecord& record) {
  record.for_each_write([this](Slot slot, Place place, bool is_term, Bits bits) {
    const View& view = *launch_.blocks().view(slot);
    is_term ? own_writes(slot).add(*view.array, place, bits) : assign(view, place, bits);
  });
}

void IterationWrites::assign_own(const BatchPlaces& places, const detail::staged::Value* values,
                                 Index count) {
  constexpr exchange::RecordType kType{.kind = exchange::RecordType::Kind::kWrite};
  thread_.record_outbox().add_all<kType.words()>({places.slot, kType.kind}, places.blocks.data(),
                                                 count, [&](exchange::Word* record, std::size_t k) {
                                                   record[0] = places.places[k];
                                                   std::memcpy(record + 1, &values[k],
                                                               sizeof values[k]);
                                                 });
}

void IterationWrites::add_all(const BatchPlaces& places, const detail::staged::Value* increments,
                              Index count, bool are_wide) {
  std::array<Write, detail::staged::kBatch> writes;
  const Write::Kind kind = are_wide ? Write::Kind::kWideIncrement : Write::Kind::kIncrement;
  for (Index k = 0; k < count; ++k)
    writes[k] = {places.slot, kind, places.blocks[k], places.places[k],
                 static_cast<Bits>(increments[k])};
  pass_on(std::span(writes.data(), count));
}

void IterationWrites::pass_on(const workspace::OwnWrites::Entry& entry, Index iteration) {
  const workspace::OpenArray& array = *launch_.blocks().view(entry.slot)->array;
  const BlockNumber block = entry.place.block;
  // Only a loop has records.
  if (!entry.assigned || entry.has_terms() || launch_.pieces() == nullptr ||
      outbox_.admits(entry.slot, block, outbox_bytes()))
    return outbox_.add(array, entry, iteration);
  exchange::Word* record = thread_.record_outbox().add(
      {entry.slot, exchange::RecordType::Kind::kAssignment}, static_cast<std::uint32_t>(block));
  record[0] = entry.place.offset + workspace::low_shift(array, block);
  std::memcpy(record + 1, &*entry.assigned, sizeof(Bits));
  std::memcpy(record + 3, &iteration, sizeof iteration);
}

// Short runs go the way of single elements, which suits those that are scattered over many blocks.
void IterationWrites::pass_on_runs(Index iteration) {
  for (std::size_t k = fiber_.writes->all_runs().size(); k-- > 0;) {
    workspace::OwnRuns& runs = fiber_.writes->all_runs()[k];
    const workspace::OpenArray& array = runs.array();
    if (!runs.are_long() && runs.count() > 1) {
      fiber_.writes->dissolve(runs);
      continue;
    }
    runs.drain([&](const workspace::Line& line, const std::byte* values) {
      if (runs.count() > 1) return outbox_.add(array, line, values, iteration);
      pass_on({runs.slot(), array.layout.place_of(line.first), array.load(values, 0)}, iteration);
    });
  }
}

void IterationWrites::pass_on(Index iteration) {
  if (fiber_.writes == nullptr) return;
  pass_on_runs(iteration);
  for (const auto& entry : fiber_.writes->entries()) pass_on(entry, iteration);
  pass_on(fiber_.writes->set_aside);
  release_own_writes();
  make_room();
}

// Thousands of iterations may end before the scheduler next has a turn.
void IterationWrites::make_room() {
  send_if_full();
  launch_.exchange().wait_while_overdrawn();
}

void IterationWrites::release_own_writes() {
  const InRuntime in_runtime;
  if (thread_.fibers().suspended() > 0 && fiber_.writes->bytes() > kMostPooledBytes)
    *fiber_.writes = {};
  fiber_.writes->clear();
  context.box.slots = 0;
  at_hand = nullptr;
  own_writes_.give(std::exchange(fiber_.writes, nullptr));
}

std::size_t IterationWrites::outbox_bytes() const {
  return launch_.working_bytes() / (launch_.is_paging() ? 4 : 1);
}

void IterationWrites::send_if_full() {
  if (outbox_.is_full(outbox_bytes())) send_all();
}

bool IterationWrites::send_all() {
  std::vector<workspace::BlockWrites> writes = outbox_.take();
  if (writes.empty() || launch_.has_failed()) return false;
  launch_.exchange().send(std::move(writes), thread_.outcome());
  return true;
}

}  // namespace tarn::worker
