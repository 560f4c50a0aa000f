#include "worker/guests.hpp"

#include "worker/run.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kBlocksAhead = 4;
constexpr std::size_t kMostCopying = 8;
constexpr double kOpenNs = 3e6;  // The work that leaves the lobby at once.
constexpr Index kLeastOpened = 1024;
constexpr double kRecentNs = 20e6;
constexpr std::size_t kLineBytes = 64;
// With a call for this many bytes of a block, reading all of it in order beats missing the cache.
constexpr std::size_t kBytesPerCaller = 16 << 10;

}  // namespace

void Guests::admit(const std::shared_ptr<Party>& party) {
  parties_[party.get()] = party;
  const RunVisits& visits = party->visits();
  slot_ = visits.slot;
  for (Index k = 0, next = 0; k < visits.stop_count(); ++k) {
    const RunVisits::Stop stop = visits.stop(k);
    const workspace::BlockKey key{visits.slot, stop.block};
    lobby_.add(key, run_.visits().holder_of(key).has_value(),
               {party.get(), next, next + stop.count});
    next += stop.count;
  }
}

void Guests::expect(const workspace::BlockKey& key) {
  Launch& launch = run_.launch();
  if (copying_.size() == kMostCopying || !copying_.insert(key).second) return;
  run_.reads().note(key, true);  // Any iteration may find it at hand.
  run_.traffic().bytes_copied += launch.view(key.first)->array->shape.bytes();
  const auto copy = std::make_shared<Buffer>();
  const Task arrived = run_.later([this, key, copy](Run& run) {
    copying_.erase(key);
    if (!copy->empty()) run.launch().take(key, std::move(*copy));
  });
  launch.host().loop.post([launch = launch.shared_from_this(), key, copy, arrived,
                           source = run_.visits().source_of(key)] {
    launch->obtain(key, source, [copy, arrived](const Result<Buffer>& contents) {
      if (contents.ok()) *copy = *contents;
      arrived();
    });
  });
}

bool Guests::begin_turn(Index most) {
  turn_ = most;
  if (has_next() || open_next_block()) return true;
  turn_ = 0;
  return false;
}

void Guests::note_turn(Index ran, double began_ns) {
  const double taken_ns = run_.launch().age_ns() - began_ns;
  const double kept = kRecentNs / (kRecentNs + taken_ns);
  recent_ns_ = recent_ns_ * kept + taken_ns;
  recent_visitors_ = recent_visitors_ * kept + static_cast<double>(ran);
}

double Guests::pace_ns() const {
  return recent_visitors_ > 0 ? recent_ns_ / recent_visitors_ : run_.visit_ns().value();
}

// False if a copy of it is yet to come.
bool Guests::is_ready(const workspace::BlockKey& key) {
  Launch& launch = run_.launch();
  if (copying_.contains(key)) return false;
  const workspace::Home* home = launch.home_of(key);
  if (home == nullptr) return false;
  if (home->node == launch.host().self.node || launch.bring(key)) return true;
  expect(key);
  return false;
}

bool Guests::open_next_block() {
  Launch& launch = run_.launch();
  std::optional<workspace::BlockKey> next;
  const bool is_on_disk = lobby_.count() > 0 && launch.is_on_disk(slot_);
  if (is_on_disk) {
    next = launch.carousel().find_recent(
        [&](const auto& key) { return lobby_.contains(key) || run_.reads().waits_for(key); });
    if (next) return launch.load(*next).ok() && catch_up(*next);
    lobby_.move_to(launch.carousel().position());
  }
  std::size_t passed = 0;
  lobby_.look_ahead([&](const workspace::BlockKey& key) {
    if (is_ready(key)) next = key;
    return !next && ++passed < 4 * kMostCopying;
  });
  if (!next) return false;
  std::size_t asked = 0;
  if (is_on_disk) {
    if (launch.home_of(*next)->node == launch.host().self.node) launch.carousel().move_to(*next);
    lobby_.look_ahead([&](const workspace::BlockKey& key) {
      if (key != *next) launch.ask_ahead(key);
      return ++asked <= kBlocksAhead;
    });
  }
  if (!launch.bring(*next) && !launch.load(*next).ok()) return false;
  open(*next);
  return next_segment();
}

// With a block at hand that another thread has read.
bool Guests::catch_up(const workspace::BlockKey& key) {
  if (!lobby_.contains(key)) {
    run_.reads().answer_from(key);
    return open_next_block();
  }
  open(key);
  return next_segment();
}

void Guests::open(const workspace::BlockKey& key) {
  const View& view = *run_.launch().view(key.first);
  const workspace::OpenArray& array = *view.array;
  const std::byte* contents = view.find(key.second);
  const bool is_warm = std::exchange(block_, key) == key;
  segments_ = lobby_.take(
      key, std::max(kLeastOpened, static_cast<Index>(kOpenNs / run_.visit_ns().value())));
  run_.reads().note(key, true);
  run_.reads().answer_from(key);

  const bool calls = segments_.front().party->visits().calls;
  contents_ = calls ? 0 : reinterpret_cast<std::uintptr_t>(contents);
  shift_ = workspace::low_shift(array, key.second);
  element_size_ = array.element_size;
  if (!calls) return;
  sort_calls(array);
  const std::size_t bytes = array.shape.bytes();
  if (is_warm || segments_.size() * kBytesPerCaller < bytes) return;
  // These are loads, because a processor drops most of a long run of prefetches.
  for (std::size_t line = 0; line < bytes; line += kLineBytes)
    static_cast<void>(*static_cast<const volatile std::byte*>(contents + line));
}

// A call reads around its element, and mostly further along the slow axes, of which a block has
// less. So calls overlap most when they are in order of the fast axes first.
void Guests::sort_calls(const workspace::OpenArray& array) {
  const Point4& extents = array.spec.layout.block;
  const auto per_line = static_cast<std::uint32_t>(kLineBytes / array.element_size);
  const auto row = static_cast<std::uint32_t>(extents[3]);
  const auto rows = static_cast<std::uint32_t>(extents[2]);
  std::vector<std::pair<std::uint64_t, Segment>> calls;
  for (const Segment& segment : segments_) {
    for (Index k = segment.next; k < segment.end; ++k) {
      const std::uint32_t offset = segment.party->visits().visitor(k).place - shift_;
      const std::uint64_t order =
          std::uint64_t{offset % row / per_line} * rows + offset / row % rows;
      calls.emplace_back(order, Segment{segment.party, k, k + 1});
    }
  }
  std::ranges::sort(calls, {}, &decltype(calls)::value_type::first);
  segments_.clear();
  for (const auto& [order, call] : calls) segments_.push_back(call);
}

bool Guests::next_segment() {
  if (segments_.empty()) return false;
  current_ = segments_.back();
  segments_.pop_back();
  prefetch_end_ = contents_ != 0 ? current_.end : 0;
  for (Index k = current_.next; k < std::min(prefetch_end_, current_.next + kAhead); ++k)
    prefetch(k);
  return true;
}

void Guests::begin_sample(const std::shared_ptr<Party>& sample) {
  parties_[sample.get()] = sample;
  turn_ = sample->visits().count();
  current_ = {sample.get(), 0, turn_};
}

void Guests::end_sample() {
  const Index skipped = current_.end - std::exchange(current_.next, current_.end);
  if (skipped > 0) run_.cursor().release(current_.party->piece(), skipped);
}

std::shared_ptr<Party> Guests::part_with(const Party& party) {
  return std::move(parties_.extract(&party).mapped());
}

}  // namespace tarn::worker
