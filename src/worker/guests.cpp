#include "worker/guests.hpp"

#include "worker/run.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kBlocksAhead = 4;
constexpr std::size_t kMostCopying = 8;
constexpr std::size_t kLineBytes = 64;
// With a visitor for this many bytes of a block, reading all of it in order beats missing the
// cache.
constexpr std::size_t kBytesPerReader = 512;
constexpr std::size_t kBytesPerCaller = 16 << 10;

}  // namespace

void Guests::admit(const std::shared_ptr<Party>& party) {
  parties_[party.get()] = party;
  const RunVisits& visits = party->visits();
  for (Index k = 0, next = 0; k < visits.stop_count(); ++k) {
    const RunVisits::Stop stop = visits.stop(k);
    const workspace::BlockKey key{visits.slot, stop.block};
    std::vector<Segment>& segments = waiting_[key];
    if (segments.empty()) order_.push_back(key);
    segments.push_back({party.get(), next, next + stop.count});
    next += stop.count;
  }
}

void Guests::expect(const workspace::BlockKey& key) {
  Launch& launch = run_.launch();
  if (copying_.size() == kMostCopying || (launch.has_kept(key) && !waiting_.contains(key)) ||
      !copying_.insert(key).second)
    return;
  run_.reads().note(key, true);  // Any iteration may find it at hand.
  run_.traffic().bytes_copied += launch.view(key.first)->array->shape.bytes();
  const auto copy = std::make_shared<Buffer>();
  const Task arrived = run_.later([this, key, copy](Run& run) {
    copying_.erase(key);
    if (!copy->empty()) run.launch().take(key, std::move(*copy));
    if (waiting_.contains(key)) order_.push_front(key);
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

// A block whose copy is on its way leaves the order, and rejoins it at the front.
bool Guests::open_next_block() {
  Launch& launch = run_.launch();
  while (!order_.empty()) {
    const workspace::BlockKey key = order_.front();
    const auto found = waiting_.find(key);
    if (found == waiting_.end() || copying_.contains(key)) {
      order_.pop_front();
      continue;
    }
    for (std::size_t k = 1;
         k < std::min(order_.size(), kBlocksAhead + 1) && launch.is_on_disk(key.first); ++k)
      launch.ask_ahead(order_[k]);
    if (!launch.bring(key)) {
      const workspace::Home* home = launch.home_of(key);
      if (home == nullptr) return false;
      if (home->node != launch.host().self.node) {
        if (copying_.size() == kMostCopying) return false;
        expect(key);
        continue;
      }
      if (!launch.load(key).ok()) return false;
    }
    order_.pop_front();
    block_ = key;
    segments_ = std::move(waiting_.extract(found).mapped());
    run_.reads().note(key, true);
    run_.reads().answer_from(key);
    warm(launch.view(key.first)->find(key.second));
    return next_segment();
  }
  return false;
}

void Guests::warm(const std::byte* contents) {
  const workspace::OpenArray& array = *run_.launch().view(block_.first)->array;
  const bool calls = segments_.front().party->visits().calls;
  contents_ = calls ? 0 : reinterpret_cast<std::uintptr_t>(contents);
  shift_ = static_cast<std::uint32_t>(array.layout.shift_of(block_.second));
  element_size_ = array.element_size;
  std::size_t count = 0;
  for (const Segment& segment : segments_) count += segment.end - segment.next;
  const std::size_t bytes = array.shape.bytes();
  if (count * (calls ? kBytesPerCaller : kBytesPerReader) < bytes) return;
  // These are loads, because a processor drops most of a long run of prefetches.
  for (std::size_t line = 0; line < bytes; line += kLineBytes)
    static_cast<void>(*static_cast<const volatile std::byte*>(contents + line));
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
