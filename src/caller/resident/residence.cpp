#include "caller/resident/residence.hpp"

#include "base/exact/own_arithmetic.hpp"
#include "base/layout/overlap.hpp"

namespace tarn::resident {
namespace {

constexpr Seconds kLongestSilence = 1;
constexpr std::size_t kHugePage = std::size_t{2} << 20;
constexpr worker::BlockBox kOneElement{0, {}, {1, 1, 1, 1}};

// Another block than the loop needs may be unreadable, so a failed fetch only has the loop
// launched. But an outage would then be waited for twice.
bool is_outage(const Status& status) { return status.code == Code::kNoMajority; }

std::size_t bytes_in(const loops::KnownArray& array) {
  return array.layout.size() * array.element_size;
}

void ignore(const worker::BlockBox& /*box*/, Bytes /*values*/) {}

}  // namespace

Copy* Residence::find(Slot slot) const {
  Copy* const copy = copies_[slot % flat::kWindows].get();
  return copy != nullptr && copy->array->spec.slot == slot ? copy : nullptr;
}

bool Residence::holds_id(ArrayId array) const {
  return std::ranges::any_of(held_,
                             [=](const Copy* copy) { return copy->array->spec.id == array; });
}

Account::Wants Residence::wants_of(const LoopRecord& loop) const {
  Account::Wants wants{.has_copies = !held_.empty()};
  std::size_t memory = 0;
  for (const auto& [id, use] : loop.arrays) {
    if (holds_id(id)) continue;
    const loops::Arrays::Pointer array = program_.arrays.find(id);
    if (!array) continue;
    const std::size_t fetched = use.is_read ? bytes_in(*array) : 0;
    wants.fetched += fetched;
    if (fetched > wants.largest) wants.largest = fetched, wants.largest_id = id;
    wants.sent += use.is_written ? bytes_in(*array) : 0;
    wants.fits &= may_hold(*array);
    memory += Copy::most_bytes(*array);
  }
  wants.fits &= has_room_for(memory);
  return wants;
}

// What is computed here goes back as plain values, which a replay can't compute again.
bool Residence::may_hold(const loops::KnownArray& array) const {
  return Copy::can_hold(array) && !step_.step().unrepeatable.contains(array.spec.id);
}

// All that is held may have to be sent back, and is then kept for a replay.
bool Residence::has_room_for(std::size_t bytes) const {
  for (const Copy* copy : held_) bytes += Copy::most_bytes(*copy->array);
  return bytes + sent_bytes_ <= premises_.memory_bytes;
}

Result<bool> Residence::run(Attempt& attempt, LoopRecord& loop, Index size,
                            const sigset_t& blocked) {
  Account& account = premises_.account;
  if (Status status = keep_in_touch(); !status.ok()) return status;
  while (true) {
    const Seconds began = seconds_now();
    Hands& hands = *premises_.hands;
    const bool in_parallel = account.is_worth_sharing(loop, size);
    const Exit exit = hands.watch(account.patience_with(loop, size), blocked,
                                  [&] { attempt.run(copies_, hands, in_parallel); });
    Result<bool> has_read_hollow = release_hollow_if_read();
    if (!has_read_hollow.ok()) return has_read_hollow;
    if (*has_read_hollow) continue;
    if (exit.need == Need::kNothing && note_reads()) {
      if (Status status = check_rights(); !status.ok()) return status;
      if (Status status = change([&] { attempt.apply(copies_, hands); }); !status.ok())
        return status;
      account.note_resident(loop, size, seconds_now() - began, in_parallel);
      return true;
    }
    forget_reads();
    if (exit.need == Need::kNothing) {  // The copies are from a snapshot that has been replaced.
      const Status status = give_up();
      return status.ok() ? Result<bool>(false) : status;
    }
    Result<bool> has_more = exit.need == Need::kArray ? fetch(exit.slot, loop) : false;
    if (!has_more.ok()) return has_more;
    if (*has_more) continue;
    account.note_dropped(loop, size, seconds_now() - began, exit.need == Need::kArray);
    return false;
  }
}

// Whatever the attempt has come to, it rests on false values.
Result<bool> Residence::release_hollow_if_read() {
  const auto read = std::ranges::find_if(held_, [](const Copy* copy) {
    return !copy->snapshot && !copy->is_all_known &&
           std::ranges::count(copy->states, BlockState::kJustRead) > 0;
  });
  if (read == held_.end()) return false;
  forget_reads();
  once_hollow_.insert((*read)->array->spec.id);
  const Status status = release((*read)->array->spec.slot);
  return status.ok() ? Result<bool>(true) : status;
}

// A change that is left half done can't be taken back, so the step is then lost.
Status Residence::change(absl::FunctionRef<void()> work) {
  try {
    work();
    has_changes_ = true;
    return {};
  } catch (const std::bad_alloc&) {
    drop_all();
    const Status cause =
        fault(Code::kInvalid,
              "the program ran out of memory while it ran the step's loops itself. "
              "Nothing was written. Lower program_memory in cluster.toml");
    step_.chain().doom(step_.step(), cause);
    return cause;
  }
}

// A block was fetched ahead of need. A worker would ask for it only now, and might be refused.
Status Residence::check_rights() {
  if (unchecked_.empty()) return {};
  store::Unchanged claim = step_.chain().claim(unchecked_);
  const Result<Nothing> answer = program_.connection->ask(
      [&](store::Client& store, auto done) { store.validate(std::move(claim), std::move(done)); });
  if (answer.code() == Code::kDenied || is_outage(answer.status())) {
    step_.chain().doom(step_.step(), answer.status());
    return answer.status();
  }
  unchecked_.clear();
  return {};
}

// So a cancelled program ends, and a step hears of its fate, as soon as with launches.
Status Residence::keep_in_touch() {
  if (seconds_now() < premises_.in_touch_at + kLongestSilence) return {};
  Status status = held_.empty() ? program_.workers.check_cancelled_now()
                                : step_.chain()
                                      .read_ahead(step_.step(), held_.front()->array->spec.slot,
                                                  {kOneElement}, ignore)
                                      .status();
  if (status.ok()) premises_.in_touch_at = seconds_now();
  return status;
}

Status Residence::probe(const Account::Wants& wants) {
  while (const std::size_t bytes = wants.fits ? premises_.account.probe_due(wants) : 0) {
    const loops::Arrays::Pointer array = program_.arrays.find(wants.largest_id);
    if (!array) break;
    const std::uint64_t count = array->layout.block_count();
    const std::uint64_t wanted = std::min((bytes - 1) / array->shape.bytes() + 1, count);
    loops::Boxes boxes;
    for (std::uint64_t k = 0; k < wanted; ++k)
      boxes.push_back(worker::BlockBox::whole(*array, k * count / wanted));
    const Seconds began = seconds_now();
    const auto answer = step_.chain().read_ahead(step_.step(), array->spec.slot, boxes, ignore);
    if (is_outage(answer.status())) return answer.status();
    premises_.account.note_probe(wanted * array->shape.bytes(), seconds_now() - began);
  }
  return {};
}

Result<bool> Residence::fetch(Slot slot, const LoopRecord& loop) {
  const loops::Arrays::Pointer array = program_.arrays.find(slot);
  if (!array || copies_[slot % flat::kWindows] || holds_id(array->spec.id) || !may_hold(*array) ||
      !has_room_for(Copy::most_bytes(*array)))
    return false;
  const ArrayId id = array->spec.id;
  const auto use = loop.arrays.find(id);
  const bool is_priced = use != loop.arrays.end() && use->second.is_read;
  if (Status status = step_.flush_buffered(); !status.ok()) return status;
  blocks::BlockSets known = step_.dependencies();
  worker::add_to(known, step_.chain().savepoint(step_.step()).written.overwritten);
  const bool is_hollow =
      use != loop.arrays.end() && !is_priced && !known.contains(id) && !once_hollow_.contains(id);
  Account::Wants wants = wants_of(loop);
  if (!is_priced && !is_hollow) wants.fetched += bytes_in(*array);
  if (!premises_.account.can_afford(wants)) return false;

  const Seconds began = seconds_now();
  std::unique_ptr<Copy> copy;
  try {
    copy = std::make_unique<Copy>(array);
  } catch (const std::bad_alloc&) {
    return false;
  }
  const Result<std::uint64_t> snapshot = fill(*copy, is_hollow);
  if (!snapshot.ok()) return is_outage(snapshot.status()) ? snapshot.status() : Result<bool>(false);
  if (!is_hollow) copy->snapshot = *snapshot;
  const auto found = known.find(id);
  for (BlockNumber block = 0; found != known.end() && block < copy->states.size(); ++block)
    if (found->second.contains(block)) copy->states[block] = BlockState::kKnown;
  copy->is_all_known = std::ranges::count(copy->states, BlockState::kUnknown) == 0;
  premises_.in_touch_at = seconds_now();
  premises_.account.note_fetch(is_hollow ? 0 : copy->bytes(), premises_.in_touch_at - began);
  held_.push_back((copies_[slot % flat::kWindows] = std::move(copy)).get());
  return true;
}

// A hollow copy only learns that the step still has the array.
Result<std::uint64_t> Residence::fill(Copy& copy, bool is_hollow) {
  const loops::KnownArray& array = *copy.array;
  premises_.hands->share_out(static_cast<Index>(copy.bytes() / kHugePage), true,
                             [&](Index page) { copy.values.data()[page * kHugePage] = {}; });
  if (is_hollow)
    return step_.chain().read_ahead(step_.step(), array.spec.slot, {kOneElement}, ignore);
  loops::Boxes boxes;
  for (BlockNumber block = 0; block < copy.states.size(); ++block)
    boxes.push_back({block, {}, array.layout.indices_of(block).count});
  return step_.chain().read_ahead(
      step_.step(), array.spec.slot, boxes, [&](const worker::BlockBox& box, Bytes values) {
        layout::copy(values.data(), layout::Selection::packed(box.count), copy.values.data(),
                     {copy.extents, array.layout.indices_of(box.block)}, array.element_size);
      });
}

bool Residence::note_read(Copy& copy, BlockNumber block) {
  if (copy.states[block] == BlockState::kKnown) return true;
  if (!copy.snapshot ||
      !step_.chain().note_read(step_.step(), *copy.snapshot, copy.array->spec.id, block))
    return false;
  reads_[copy.array->spec.id].add(block);
  if (RangeSet& one = unchecked_[copy.array->spec.id]; one.empty()) one.add(block);
  copy.states[block] = BlockState::kKnown;
  return true;
}

bool Residence::note_reads() {
  for (Copy* copy : held_) {
    if (copy->is_all_known) continue;
    const auto find_next = [&](std::size_t from, BlockState state) {
      const auto* found = static_cast<const BlockState*>(std::memchr(
          copy->states.data() + from, static_cast<int>(state), copy->states.size() - from));
      return found != nullptr ? std::optional<BlockNumber>(found - copy->states.data())
                              : std::nullopt;
    };
    for (auto block = find_next(0, BlockState::kJustRead); block;
         block = find_next(*block, BlockState::kJustRead))
      if (!note_read(*copy, *block)) return false;
    copy->is_all_known = !find_next(0, BlockState::kUnknown);
  }
  return true;
}

void Residence::forget_reads() {
  for (Copy* copy : held_)
    std::ranges::replace(copy->states, BlockState::kJustRead, BlockState::kUnknown);
}

// An element that the step has assigned owes nothing to the rest of its block.
Result<bool> Residence::get(Slot slot, const layout::Region& region, std::span<std::byte> values) {
  Copy& copy = *find(slot);
  const bool is_own = values.size() == copy.array->element_size &&
                      copy.is_assigned(copy.array->layout.position_of(region.first));
  if (!copy.is_all_known && !is_own &&
      !std::ranges::all_of(copy.array->layout.blocks_in(region),
                           [&](BlockNumber block) { return note_read(copy, block); }))
    return false;
  if (Status status = check_rights(); !status.ok()) return status;
  layout::copy(copy.values.data(), {copy.extents, {region.first, region.extents}}, values.data(),
               layout::Selection::packed(region.extents), copy.array->element_size);
  return true;
}

Status Residence::put(Slot slot, const layout::Region& region, Bytes values) {
  Copy& copy = *find(slot);
  const layout::Selection selection{copy.extents, {region.first, region.extents}};
  return change([&] {
    std::vector<Touch> touches;
    layout::for_each_row(selection, [&](Index position) {
      copy.cut(position, region.extents[3], [&](const Touch& touch) { touches.push_back(touch); });
    });
    copy.note(touches);
    layout::copy(values.data(), layout::Selection::packed(region.extents), copy.values.data(),
                 selection, copy.array->element_size);
  });
}

bool Residence::add(Slot slot, const Point4& index, Bits term) {
  Copy& copy = *find(slot);
  const loops::KnownArray& array = *copy.array;
  const BlockNumber block = array.layout.place_of(index).block;
  const Index position = array.layout.position_of(index);
  if (!copy.may_add(block, position)) return false;
  copy.note(block, position, true);
  array.store(copy.at(position), 0,
              workspace::add_terms(array.spec.type, array.load(copy.at(position), 0), {&term, 1}));
  return has_changes_ = true;
}

Status Residence::flush() {
  if (!has_changes_) return {};
  const exact::OwnArithmetic own_arithmetic;
  const Seconds began = seconds_now();
  loops::Operation operation{.kind = loops::Operation::Writes{}, .is_resident = true};
  auto& writes = std::get<loops::Operation::Writes>(operation.kind).blocks;
  Status listed = change([&] {
    for (const Copy* copy : held_) {
      const std::vector<BlockNumber> blocks = copy->changed_blocks();
      const std::size_t earlier = writes.size();
      writes.resize(earlier + blocks.size());
      premises_.hands->share_out(std::ssize(blocks), true, [&](Index k) {
        writes[earlier + k] = copy->writes_to(blocks[k]);
      });
    }
  });
  if (!listed.ok()) return listed;
  if (!writes.empty()) {
    const std::size_t bytes = operation.bytes();
    is_sending_ = true;
    const Status status = step_.run_now(std::move(operation)).status();
    is_sending_ = false;
    if (!status.ok()) return status;
    sent_bytes_ += bytes;
    premises_.account.note_send(bytes, seconds_now() - began);
  }
  for (Copy* copy : held_) copy->forget_changes();
  has_changes_ = false;
  return {};
}

Status Residence::flush_before(const loops::Operation& operation) {
  if (!has_changes_ || operation.is_resident) return {};
  const auto is_held = [this](Slot slot) {
    const loops::Arrays::Pointer array = program_.arrays.find(slot);
    return !array || holds_id(array->spec.id);
  };
  if (const auto* sums = std::get_if<loops::Operation::Sums>(&operation.kind))
    return is_held(sums->slot) ? flush() : Status{};
  const auto* writes = std::get_if<loops::Operation::Writes>(&operation.kind);
  const bool is_apart =
      writes != nullptr && !writes->more &&
      std::ranges::none_of(writes->blocks, is_held, &workspace::BlockWrites::slot);
  return is_apart ? Status{} : flush();
}

Status Residence::release(Slot slot) {
  if (Status status = flush(); !status.ok()) return status;
  drop(find(slot)->array->spec.id);
  return {};
}

Status Residence::give_up() {
  if (Status status = flush(); !status.ok()) return status;
  drop_all();
  return {};
}

void Residence::note_run(const worker::Outcome& outcome) {
  if (is_sending_) return;
  launched_.threads = outcome.traffic.threads;
  launched_.dense += outcome.traffic.dense_ns * 1e-9;
  for (const auto& [id, blocks] : outcome.read) launched_.arrays[id].is_read = true;
  for (const ArrayId id : outcome.arrays_written) {
    launched_.arrays[id].is_written = true;
    drop(id);
  }
}

void Residence::drop(ArrayId array) {
  std::erase_if(held_, [&](const Copy* copy) {
    if (copy->array->spec.id != array) return false;
    TARN_CHECK(!has_changes_);
    copies_[copy->array->spec.slot % flat::kWindows] = nullptr;
    return true;
  });
}

void Residence::drop_all() {
  held_.clear();
  copies_ = {};
  has_changes_ = false;
}

}  // namespace tarn::resident
