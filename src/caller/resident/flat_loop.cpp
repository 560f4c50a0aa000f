#include "caller/resident/flat_loop.hpp"

#include "tarn/detail/vectors.hpp"

namespace tarn::resident {
namespace {

constexpr Index kChunk = 2048;  // Iterations whose marks and results stay in the nearest caches.
constexpr std::size_t kLogBytes = std::size_t{4} << 20;  // For one chunk.
constexpr Index kTasksOfHand = 4;
constexpr Index kShortestInterior = 16;
constexpr Index kWorthSharing = 32 << 10;  // Elements to copy.

Index address_of(const void* pointer) { return reinterpret_cast<Index>(pointer); }

std::uint32_t* marks_of(const Desk& desk, Slot window) {
  return reinterpret_cast<std::uint32_t*>(desk.marks.data()) + window * kChunk;
}

void show_copies(const Copies& copies, Desk& desk) {
  for (Slot window = 0; window < flat::kWindows; ++window) {
    auto& fields = desk.windows[window];
    fields[flat::kIsHeld] = fields[flat::kIsKnown] = fields[flat::kIsDrafted] = -1;
    const Copy* const copy = copies[window].get();
    if (copy == nullptr) continue;
    fields[flat::kIsHeld] = copy->array->spec.slot;
    if (copy->is_all_known) fields[flat::kIsKnown] = copy->array->spec.slot;
    fields[flat::kValues] = address_of(copy->values.data());
    fields[flat::kBlocks] = address_of(copy->states.data());
    fields[flat::kDraft] = address_of(copy->draft.data());
  }
  desk.drafted.clear();
  desk.is_laid = true;
}

void begin_chunk(Desk& desk, Index first) {
  flat::tarn_flat_log = {flat::Log::Place{address_of(desk.log.data())},
                         flat::Log::Place{address_of(desk.log.data() + kLogBytes)}};
  if ((desk.stamp += 2) == 0) {
    std::fill_n(marks_of(desk, 0), flat::kWindows * kChunk, 0);
    desk.stamp = 2;
  }
  for (const Slot window : desk.drafted) {
    desk.windows[window][flat::kStamp] = desk.stamp;
    desk.windows[window][flat::kMarks] =
        address_of(marks_of(desk, window)) - first * Index{sizeof(flat::Stamp)};
  }
}

void copy_elements(const Copy& copy, const Pages& from, const Pages& to, Index first, Index end) {
  const std::size_t size = copy.array->element_size;
  if (first < end)
    std::memcpy(to.data() + first * size, from.data() + first * size, (end - first) * size);
}

bool are_alike(const std::uint32_t* marks, Index count) {
  return std::memcmp(marks, marks + 1, (count - 1) * sizeof *marks) == 0;
}

template <class Word>
void fill_unmarked(const Copy& copy, const std::uint32_t* marks, std::uint32_t stamp, Index first,
                   Index count) {
  const Word* const old = reinterpret_cast<const Word*>(copy.values.data()) + first;
  Word* const draft = reinterpret_cast<Word*>(copy.draft.data()) + first;
  for (Index k = 0; k < count; ++k) {
    const Word kept = old[k], written = draft[k];
    draft[k] = marks[k] - stamp > 1 ? kept : written;
  }
}

// Gives the draft the elements that the chunk has not written, and lists the others.
void end_chunk(const Copy& copy, const std::uint32_t* marks, std::uint32_t stamp, Index first,
               Index end, std::vector<Touch>& touches) {
  if (first >= end) return;
  const bool is_uniform = are_alike(marks, end - first);
  if (!is_uniform || marks[0] - stamp > 1) {
    constexpr std::array kFillers{fill_unmarked<std::uint8_t>, fill_unmarked<std::uint16_t>,
                                  fill_unmarked<std::uint32_t>, fill_unmarked<std::uint64_t>};
    kFillers.at(std::countr_zero(copy.array->element_size))(copy, marks, stamp, first, end - first);
  }
  copy.cut(first, end - first, [&](const Touch& part) {
    if (copy.goes_back_whole(part.block)) return;
    const Index part_end = part.position + part.count;
    for (Index from = part.position, to = from; from < part_end; from = to) {
      const std::uint32_t mark = marks[from - first];
      for (to = is_uniform ? part_end : from + 1; to < part_end && marks[to - first] == mark;) ++to;
      if (mark - stamp <= 1)
        touches.push_back({from, part.block, static_cast<std::uint32_t>(to - from), mark != stamp});
    }
  });
}

}  // namespace

Desk::Desk()
    : log(kLogBytes),
      marks(flat::kWindows * kChunk * sizeof(flat::Stamp)),
      results(kChunk * FlatLoop::kLargestValue) {}

bool FlatLoop::is_pure(const detail::Kernel& kernel, const void* state) {
  const flat::Windows windows{};
  return kernel.value_size <= kLargestValue &&
         kernel.flat->checked(state, &windows, 0, 0, 0, 0, 0, 0) == 0;
}

void FlatLoop::run(const Copies& copies, Hands& hands, bool in_parallel) {
  const int threads = in_parallel ? hands.size() : 1;
  const Index size = all_.size(), row = all_.count[3];
  const Index count = threads == 1 ? 1 : std::min(size, threads * kTasksOfHand);
  const Index unit = size >= count * row ? row : 1;
  tasks_.assign(count, {});
  for (Index k = 0; k < count; ++k) {
    tasks_[k].first = size / unit * k / count * unit;
    tasks_[k].end = size / unit * (k + 1) / count * unit;
  }
  if (std::ssize(shop_.logs) < count) shop_.logs.resize(count);
  while (std::ssize(shop_.desks) < hands.size()) shop_.desks.emplace_back();
  for (Desk& desk : shop_.desks) desk.is_laid = false;
  logged_count_ = 0;
  hands.run(count, in_parallel, [&](int hand, Index task) {
    shop_.logs[task].reset(threads);
    hands.stop(run_task(copies, hands, shop_.desks[hand], task));
  });
  if (hands.is_stopped()) return;

  std::uint64_t assigned = drafted_ = 0, added = 0;
  bool may_write = true;
  for (const LoggedWrites& logged : std::span(shop_.logs).first(count)) {
    assigned |= logged.assigned, added |= logged.added;
    may_write &= logged.may_apply(copies);
  }
  for (const Task& task : tasks_) {
    for (const auto& [window, from, touches] : task.drafted) {
      drafted_ |= std::uint64_t{1} << window;
      for (const Touch& touch : touches)
        for (Index k = 0; touch.adds && may_write && k < touch.count; ++k)
          may_write = copies[window]->may_add(touch.block, touch.position + k);
    }
  }
  // Where the order of two kinds of write to one array could matter, the workers decide it.
  if (!may_write || (assigned & added) != 0 || (drafted_ & (assigned | added)) != 0)
    hands.stop({Need::kWorkers});
}

// An iteration's own element then has the iteration's position.
bool FlatLoop::has_own_elements(const Copy& copy) const {
  int a = 0;
  while (a < kMaxRank - 1 && all_.count[a] == 1) ++a;
  return std::equal(all_.count.begin() + a + 1, all_.count.end(), copy.extents.begin() + a + 1);
}

Exit FlatLoop::run_task(const Copies& copies, Hands& hands, Desk& desk, Index number) {
  Task& task = tasks_[number];
  if (!desk.is_laid) show_copies(copies, desk);
  for (const Slot window : desk.drafted) task.drafted.push_back({window, task.first});
  const Index row = all_.count[3];
  Index chunk = row <= kChunk ? kChunk / row * row : kChunk;
  std::vector<std::byte> folded;
  for (Index first = task.first; first < task.end && !hands.is_stopped();) {
    const Index end = std::min(first + chunk, task.end);
    begin_chunk(desk, first);
    const Exit exit = Hands::guard([&] { run_rows(desk, first, end); });
    if (exit.need == Need::kDraft) {
      const Slot window = exit.slot % flat::kWindows;
      if (desk.windows[window][flat::kIsHeld] != exit.slot) return {Need::kArray, exit.slot};
      if (!has_own_elements(*copies[window])) return {Need::kWorkers};
      desk.windows[window][flat::kIsDrafted] = exit.slot;
      desk.drafted.push_back(window);
      task.drafted.push_back({window, first});
      continue;
    }
    const std::span entries(
        reinterpret_cast<const flat::Entry*>(desk.log.data()),
        (static_cast<Index>(flat::tarn_flat_log.next) - address_of(desk.log.data())) /
            sizeof(flat::Entry));
    if (exit.need != Need::kNothing) {
      if (entries.size_bytes() < kLogBytes || (chunk = (end - first) / 8) == 0) return exit;
      continue;
    }
    if (!entries.empty() && (logged_count_ += entries.size()) > shop_.most_logged)
      return {Need::kWorkers};
    shop_.logs[number].add(copies, entries);
    for (auto& [window, from, touches] : task.drafted)
      end_chunk(*copies[window], marks_of(desk, window), desk.stamp, first,
                std::min(end, copies[window]->count), touches);
    if (kernel_.fold != nullptr) {
      kernel_.fold(state_, desk.results.data(), {all_, first, end - first},
                   first == task.first ? task.partial : folded);
      if (first != task.first) kernel_.merge(state_, task.partial, folded);
    }
    first = end;
  }
  return {};
}

void FlatLoop::run_rows(Desk& desk, Index first, Index end) const {
  static const bool kHasVectors = detail::vector_level() > 0;
  Point4 index = all_.at(first);
  for (Index position = first; position < end; index[3] = 0) {
    const Index row_end = std::min(all_.count[3], index[3] + end - position);
    const Index results = address_of(desk.results.data()) +
                          (position - first - index[3]) * static_cast<Index>(kernel_.value_size);
    const auto run = [&](flat::Rows::Run version, Index from) {
      return version(state_, &desk.windows, index[0], index[1], index[2], from, row_end, results);
    };
    // A row has several interiors if it is taken apart by dividing.
    Index at = index[3];
    for (int short_ones = 0; kHasVectors && short_ones < 2 && row_end - at >= kShortestInterior;) {
      const Index reached = run(kernel_.flat->with_interior, at);
      if (reached <= at) break;
      short_ones = reached - at < kShortestInterior ? short_ones + 1 : 0;
      at = reached;
    }
    if (at < row_end) run(kernel_.flat->checked, at);
    position += row_end - index[3];
    for (int a = 2; a >= 0 && ++index[a] == all_.count[a]; --a) index[a] = 0;
  }
}

void FlatLoop::apply(const Copies& copies, Hands& hands) {
  for (Slot window = 0; window < flat::kWindows; ++window)
    if ((drafted_ >> window & 1) != 0) apply_draft(*copies[window], window, hands);
  if (logged_count_ > 0)
    LoggedWrites::apply(copies, std::span(shop_.logs).first(tasks_.size()), hands);
}

// The draft takes the place of the values, or lends them its parts, whichever copies less.
void FlatLoop::apply_draft(Copy& copy, Slot window, Hands& hands) {
  std::vector<Touch> touches;
  std::vector<std::pair<Index, Index>> drafted, others{{all_.size(), copy.count}};
  Index drafted_count = 0;
  for (const Task& task : tasks_) {
    const auto found = std::ranges::find(task.drafted, window, &Drafted::window);
    const Index end = std::min(task.end, copy.count);
    const Index from = found == task.drafted.end() ? end : std::min(found->from, end);
    if (found != task.drafted.end())
      touches.insert(touches.end(), found->touches.begin(), found->touches.end());
    if (task.first < from) others.emplace_back(task.first, from);
    drafted.emplace_back(from, end);
    drafted_count += end - from;
  }
  copy.note(touches);
  const bool swaps = 2 * drafted_count > copy.count;
  if (swaps) std::swap(copy.values, copy.draft);
  const auto& parts = swaps ? others : drafted;
  hands.share_out(std::ssize(parts),
                  std::min(drafted_count, copy.count - drafted_count) > kWorthSharing,
                  [&](Index k) {
                    copy_elements(copy, copy.draft, copy.values, parts[k].first, parts[k].second);
                  });
}

std::vector<std::byte> FlatLoop::take_partial() {
  std::vector<std::byte> total = std::move(tasks_.front().partial);
  for (const Task& task : std::span(tasks_).subspan(1))
    if (kernel_.merge != nullptr) kernel_.merge(state_, total, task.partial);
  return total;
}

}  // namespace tarn::resident
