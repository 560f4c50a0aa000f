// Element accesses that the inlined code could not finish, and an iteration's own writes.
//
// An iteration assigns its own element of an array that is laid out like the loop in place, in the
// block's DenseWrites. Its increments go to a log that all iterations share, from which they
// are taken back if it looks at them or is suspended. All its other writes wait in its OwnWrites
// until it ends.
#include "worker/run.hpp"

namespace tarn::worker {

using detail::context;
using layout::Place;

constexpr std::size_t kLoggedIncrements = 256;

[[gnu::noinline]] void Run::refuse_index(const View* view, Index i, Index j, Index k, Index l) {
  refuse(view == nullptr ? workspace::kDeadHandle : view->array->out_of_bounds({i, j, k, l}));
}

[[gnu::noinline]] void Run::refuse_writes() {
  refuse(fmt::format("one iteration may write at most {} elements here. Spread them over a forall",
                     most_own_writes_));
}

// Null unless the call fetches, and its part has the element as the iteration sees it.
const std::byte* Run::read_from_part(const View& view, const Point4& index) {
  Sample* call = strand_.sample;
  const Slot slot = view.array->spec.slot;
  if (call == nullptr || !call->part || call->part->slot != slot) return nullptr;
  keep_increments();
  // A visitor keeps its own element here, though the block is another home's.
  if (index == context.index &&
      own_element(view, view.array->layout.place_of(index), false).is_assigned())
    return nullptr;
  if (strand_.writes != nullptr &&
      strand_.writes->find(slot, view.array->layout.place_of(index)) != nullptr)
    return nullptr;
  return parts_.read(*call->part, *call->site, view, index);
}

Bits Run::read(Slot slot, Index i, Index j, Index k, Index l) {
  const Point4 index{i, j, k, l};
  const View& view = checked_view(slot, index);
  if (const std::byte* value = read_from_part(view, index)) return view.array->load(value, 0);
  const Place place = view.array->layout.place_of(index);
  return (context.written & bit_of(slot)) == 0 ? reads_.read(view, place) : read_own(view, place);
}

// It ends in tail calls, so that its frame is not part of a suspended stack.
[[gnu::flatten]] Bits Run::read_absent(Slot slot, BlockNumber block, std::uint64_t shifted,
                                       const void* return_address) {
  const View* view = launch_->view(slot);
  if (view == nullptr) [[unlikely]]
    refuse_index(view, 0, 0, 0, 0);
  if (is_scouting()) scout({slot, false}, block, shifted, return_address);
  Reads::Route& route = reads_.route(*view, block);
  const Place place{block, static_cast<std::uint32_t>(shifted) - route.shift};
  const std::uint64_t key = Replays::key_of(slot, place);
  if (const Bits* known = replays_.find(key)) return *known;
  Reads::Batch* batch = reads_.batch_for(*view, block, route);
  if (batch == nullptr) return reads_.read_whole(*view, place);
  if (strand_.kind >= Strand::Kind::kIteration || !replays_.may_abandon(key, return_address) ||
      !ambient_.may_move())
    return reads_.await(*batch, place);
  Abandoned& waiting = reads_.await_replay(*batch, place);
  if (strand_.kind == Strand::Kind::kVisits && launch_->is_paging()) [[unlikely]]
    remember_first_read();
  if (strand_.kind != Strand::Kind::kRows)
    replays_.abandon(waiting, *std::exchange(strand_.piece, nullptr), strand_.position, key);
  const Index position = cursor_.running_position();
  cursor_.finish_iteration();
  ++strand_.piece->holders;
  replays_.abandon(waiting, *strand_.piece, position, key);
}

// The block that a visitor came for may have left memory by the time that it is replayed.
[[gnu::noinline]] void Run::remember_first_read() {
  const RunVisits& visits = strand_.piece->party->visits();
  const auto [slot, block] = guests_.block();
  if (visits.calls || strand_.piece->party->is_sample()) return;
  const View& view = *launch_->view(slot);
  const Place place{
      block, visits.visitor(strand_.position).place - workspace::low_shift(*view.array, block)};
  if (view.find(block) != nullptr && place.offset < view.array->shape.elements())
    replays_.remember(Replays::key_of(slot, place),
                      view.array->load(view.find(block), place.offset));
}

[[gnu::noinline]] Bits Run::read_own(const View& view, Place place) {
  check_may_wait();
  if (strand_.sample != nullptr) ++strand_.sample->reads;
  keep_increments();
  const auto unlogged = [&] {
    const OwnElement own = own_element(view, place, false);
    return own.is_assigned() ? view.array->load(own.value, 0) : reads_.read(view, place);
  };
  return strand_.writes != nullptr ? strand_.writes->read(*view.array, place, unlogged)
                                   : unlogged();
}

void Run::assign(Slot slot, const Point4& index, Bits value) {
  const View& view = checked_view(slot, index);
  const Place place = view.array->layout.place_of(index);
  if (index == context.index) return assign(view, place, value);
  own_writes(slot).assign(slot, place, value);
}

void Run::assign(const View& view, Place place, Bits value) {
  const Slot slot = view.array->spec.slot;
  keep_increments();
  const bool logged = strand_.writes != nullptr && strand_.writes->find(slot, place) != nullptr;
  const OwnElement own = logged ? OwnElement{} : own_element(view, place, true);
  if (own.value == nullptr) return own_writes(slot).assign(slot, place, value);
  view.array->store(own.value, 0, value);
  *own.mark = detail::Mark::kWritten;
  context.written |= bit_of(slot);
}

void Run::add(Slot slot, const Point4& index, Bits increment) {
  const workspace::OpenArray& array = *checked_view(slot, index).array;
  const Place place = array.layout.place_of(index);
  detail::IncrementLog& log = context.increments;
  if (!may_log() || log.own >= kLoggedIncrements / 2)
    return own_writes(slot).add(array, place, workspace::term_of(array.spec.type, increment));
  if (increments_.empty()) {
    increments_.resize(kLoggedIncrements);
    open_increments();
  }
  if (log.next == log.end) pass_on_increments();
  may_increment_[slot] = detail::Mark::kWritten;

  *log.next++ = {slot, static_cast<std::uint32_t>(place.block),
                 place.offset + workspace::low_shift(array, place.block), increment};
  ++log.own;
  context.written |= bit_of(slot);
}

void Run::open_increments() {
  detail::Increment* first = increments_.data();
  context.increments = {first, first + (may_log() ? increments_.size() : 0), may_increment_.data()};
}

// All but the running iteration's.
void Run::pass_on_increments() {
  detail::IncrementLog& log = context.increments;
  detail::Increment* own = log.next - log.own;
  outbox_.add({increments_.data(), own}, launch_->workspace());
  log.next = std::copy(own, log.next, increments_.data());
}

// Moves the running iteration's to its OwnWrites.
void Run::keep_increments() {
  detail::IncrementLog& log = context.increments;
  const std::uint64_t count = std::exchange(log.own, 0);
  log.next -= count;
  for (const detail::Increment& increment : std::span(log.next, count)) {
    const workspace::OpenArray& array = *launch_->view(increment.slot)->array;
    const Place place{increment.block,
                      increment.place - workspace::low_shift(array, increment.block)};
    own_writes(increment.slot)
        .add(array, place, workspace::term_of(array.spec.type, increment.bits));
  }
}

workspace::OwnWrites& Run::own_writes(Slot slot) {
  check_may_wait();
  keep_increments();
  context.written |= bit_of(slot);
  context.attention = true;
  if (strand_.writes == nullptr) strand_.writes = own_writes_.take();
  if (strand_.writes->entries().size() > most_own_writes_) [[unlikely]]
    refuse_writes();
  return *strand_.writes;
}

// Where `place` is written in place, if it is the running iteration's own element.
OwnElement Run::own_element(const View& view, Place place, bool create) {
  if (strand_.kind > Strand::Kind::kIteration) return {};
  const workspace::OpenArray& array = *view.array;
  const auto is_own = [&] {
    const Place own = array.layout.place_of(context.index);
    return own.block == place.block && own.offset == place.offset;
  };
  if (Party* party = strand_.piece->party)
    return array.layout.contains(context.index) && is_own()
               ? party->own_element(array, strand_.position, create)
               : OwnElement{};

  BlockTargets& targets = *strand_.piece->targets;
  const std::optional<workspace::DenseWrites>& dense = targets.dense[array.spec.slot];
  if (targets.block != place.block) return {};
  if (!dense && (!create || array.spec.layout != launch_->pieces()->layout().spec() ||
                 reads_.route(view, place.block).home != launch_->host().self.node))
    return {};
  if (!is_own()) return {};
  if (!targets.open(*launch_, array).ok()) abandon();
  return {dense->values() + place.offset * array.element_size, dense->marks() + place.offset};
}

bool Run::has_written() {
  keep_increments();
  for (Slot slot = 0; slot < launch_->message().slots; ++slot) {
    const View* view = launch_->view(slot);
    if (view != nullptr && view->array->layout.contains(context.index) &&
        own_element(*view, view->array->layout.place_of(context.index), false).is_assigned())
      return true;
  }
  return strand_.writes != nullptr && !strand_.writes->entries().empty();
}

void Run::export_writes(CallRecords& records) {
  keep_increments();
  if (context.written == 0) return;
  for (Slot slot = 0; !is_in_shipped_call() && slot < launch_->message().slots; ++slot) {
    const View* view = (context.written & bit_of(slot)) != 0 ? launch_->view(slot) : nullptr;
    if (view == nullptr || !view->array->layout.contains(context.index)) continue;
    const Place place = view->array->layout.place_of(context.index);
    if (const OwnElement own = own_element(*view, place, false); own.is_assigned())
      records.add({slot, place, view->array->load(own.value, 0)});
  }
  if (strand_.writes == nullptr) return;
  for (const auto& entry : strand_.writes->entries()) records.add(entry);
}

void Run::import_writes(const CallRecord& record) {
  record.for_each_write([this](Slot slot, Place place, bool is_term, Bits bits) {
    const View& view = *launch_->view(slot);
    is_term ? own_writes(slot).add(*view.array, place, bits) : assign(view, place, bits);
  });
}

void Run::pass_on_writes(Index iteration) {
  if (strand_.writes == nullptr) return;
  for (const auto& entry : strand_.writes->entries())
    outbox_.add(*launch_->view(entry.slot)->array, entry, iteration);
  drop_writes();
}

void Run::drop_writes() {
  if (strand_.writes == nullptr) return;
  strand_.writes->clear();
  own_writes_.give(std::exchange(strand_.writes, nullptr));
}

}  // namespace tarn::worker
