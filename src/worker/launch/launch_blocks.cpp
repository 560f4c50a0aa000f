#include "worker/launch/launch_blocks.hpp"

#include <future>

#include "history/use.hpp"
#include "worker/launch/launch.hpp"
#include "worker/stray.hpp"

namespace tarn::worker {

using workspace::BlockKey;

namespace {

constexpr std::size_t kKeptShare = 8;  // Of the memory, for copies that one launch leaves the next.
constexpr Index kMostBlocksAhead = 4;

}  // namespace

LaunchBlocks::LaunchBlocks(Launch& launch)
    : launch_(launch),
      pager_(launch.pager()),
      source_(launch.handing()),
      no_blocks_(launch.message().most_blocks) {
  const std::size_t seats = launch.threads() == 0 ? 1 : launch.host().threads + 1;
  pinned_.reserve(seats);
  while (pinned_.size() < seats)
    pinned_.emplace_back(launch.workspace(), launch.message().slots, no_blocks_.data());
}

void LaunchBlocks::keep_copies_of(Launch& previous) {
  if (previous.ref().number + 1 != launch_.ref().number) return;
  copies_.inherit(previous.blocks().copies_,
                  launch_.host().cache.capacity_bytes() / kKeptShare / previous.message().members,
                  [this](BlockKey key) {
                    return !launch_.message().written.contains(launch_.array(key.first).spec.id);
                  });
}

void LaunchBlocks::begin() {
  on_shortage_ = std::make_shared<Task>([&host = launch_.host(), weak = launch_.weak_from_this()] {
    host.wake_threads();
    host.loop.post([weak] {
      if (const std::shared_ptr<Launch> self = weak.lock())
        self->blocks().pinned_.front().heed(self->blocks().pager_, 0);
    });
  });
  pager_.watch_shortages(on_shortage_);
}

std::optional<NodeId> LaunchBlocks::home_of(const BlockKey& key) {
  const std::optional<NodeId> home = launch_.workspace().home_of(key);
  if (!home) launch_.report(strayed_to(launch_.array(key.first).layout.group_of(key.second)));
  return home;
}

bool LaunchBlocks::is_home_of(const BlockKey& key) const {
  return launch_.workspace().home_of(key) == launch_.host().self.node;
}

bool LaunchBlocks::reads_itself(const BlockKey& key) const {
  return is_home_of(key) || launch_.handing().reads_from_store(key);
}

// What one thread has paid to copy, the others should not go on reading element by element.
const std::uintptr_t* const* LaunchBlocks::tables() {
  PinnedBlocks& hand = pinned_[PinnedBlocks::seat()];
  hand.heed(pager_, launch_.working_bytes() / 2);
  while (hand.copies_seen < copies_.count()) {
    const BlockKey key = copies_.shown(hand.copies_seen++);
    if (!pager_.is_paging()) bring(key);
  }
  return hand.tables();
}

Result<Buffer> LaunchBlocks::hold(const BlockKey& key) {
  TARN_CHECK(reads_itself(key));
  read_ahead_.take(key);
  const Stopwatch::Running running(opening_);
  return launch_.or_give_up(source_.read(key));
}

Buffer LaunchBlocks::hold_at_once(const BlockKey& key) {
  return reads_itself(key) ? source_.read_at_once(key) : copies_.hold_at_once(key);
}

void LaunchBlocks::take(const BlockKey& key, Buffer contents) {
  PinnedBlocks& hand = pinned_[PinnedBlocks::seat()];
  hand.heed(pager_, PinnedBlocks::seat() == 0 ? 0 : launch_.working_bytes() / 2);
  // Unless iterations are long, all threads have pieces that read the same blocks.
  if (PinnedBlocks::seat() != 0 && !workspace::is_zero_block(contents))
    bytes_scanned_ +=
        contents.size() / (launch_.kernel().has_long_iterations ? 1 : launch_.threads());
  hand.take(key, std::move(contents));
}

bool LaunchBlocks::are_too_many_to_lend() const {
  constexpr std::uint64_t kLeastBytesInLine = 256;
  const Pieces& pieces = *launch_.pieces();
  const std::uint64_t each = bytes_scanned_ / std::max<Index>(pieces.started(), 1);
  return pager_.is_paging() && each >= kLeastBytesInLine &&
         each * pieces.layout().block_elements() > launch_.all_working_bytes() / 4;
}

bool LaunchBlocks::bring(const BlockKey& key) {
  if (view(key.first)->find(key.second) != nullptr) return true;
  Buffer contents = hold_at_once(key);
  if (contents.empty()) return false;
  take(key, std::move(contents));
  if (pager_.is_paging() && reads_itself(key)) read_ahead_of(key);
  return true;
}

Status LaunchBlocks::load(const BlockKey& key) {
  if (bring(key)) return {};
  read_ahead_of(key);
  pinned_[PinnedBlocks::seat()].heed(pager_, launch_.working_bytes() / 2);
  Result<Buffer> contents = reads_itself(key) ? hold(key) : await_copy(key);
  if (contents.ok()) take(key, std::move(*contents));
  return contents.status();
}

// The thread waits, and not just its fiber, so nothing else runs in the middle of an iteration.
Result<Buffer> LaunchBlocks::await_copy(const BlockKey& key) {
  const auto copy = std::make_shared<std::promise<Buffer>>();
  std::future<Buffer> coming = copy->get_future();
  fetch_copy(key, std::nullopt, [copy](Buffer contents) { copy->set_value(std::move(contents)); });
  const history::Waiting waiting(history::Use::kPeers);
  const Stopwatch::Running running(opening_);
  Buffer contents = coming.get();
  if (contents.empty()) return fault(Code::kUnreachable, "the loop was given up");
  return contents;
}

void LaunchBlocks::fetch_copy(const BlockKey& key, std::optional<NodeId> source,
                              std::function<void(Buffer)> done) {
  launch_.host().loop.post(
      [self = launch_.shared_from_this(), key, source, done = std::move(done)] {
        self->blocks().obtain(key, source, [done](const Result<Buffer>& contents) {
          done(contents.ok() ? *contents : Buffer());
        });
      });
}

void LaunchBlocks::read_ahead_of(const BlockKey& key) {
  using enum ReadAhead::Order;
  const workspace::OpenArray& open = launch_.array(key.first);
  if (launch_.pieces() == nullptr || open.layout.is_cyclic()) return;
  if (!launch_.pieces()->follows_sweep() && launch_.exchange().sweeps(key.first)) return;
  const auto order =
      launch_.kernel().has_long_iterations && !launch_.kernel().works_by_rows ? kColumns : kOwn;
  const auto depth =
      std::min<Index>(kMostBlocksAhead + (order == kOwn ? launch_.threads() : 0),
                      static_cast<Index>(launch_.all_working_bytes() / 4 / open.shape.bytes()));
  // A sweep crosses all of a home's groups row by row, so what is next in one may be far off.
  Pieces& pieces = *launch_.pieces();
  for (const BlockNumber block :
       pieces.follows_sweep() && open.spec.layout == pieces.layout().spec()
           ? read_ahead_.new_among(key.first, pieces.upcoming(depth))
           : read_ahead_.after(key, open.layout, order, depth))
    ask_ahead({key.first, block});
}

void LaunchBlocks::ask_ahead(const BlockKey& key) {
  if (reads_itself(key) && hold_at_once(key).empty() && read_ahead_.ask(key))
    launch_.host().loop.post(
        [self = launch_.shared_from_this(), key] { self->blocks().loader_.read_ahead(key); });
}

void LaunchBlocks::obtain(const BlockKey& key, std::optional<NodeId> source, Done<Buffer> done) {
  const std::optional<NodeId> home = home_of(key);
  if (!home || launch_.is_over()) return done(fault(Code::kUnreachable, "the loop was given up"));
  if (Buffer contents = hold_at_once(key); !contents.empty()) return done(std::move(contents));
  if (reads_itself(key)) return loader_.read(key, std::move(done));
  loader_.copy(key, source.value_or(*home), source.has_value(), std::move(done));
}

Buffer LaunchBlocks::share_copy(const BlockKey& key, LaunchBlocks& sibling) {
  workspace::Page page = sibling.copies_.find(key);
  Buffer contents = page.empty() ? Buffer() : page.hold_at_once();
  if (contents.empty()) return {};
  launch_.note_copy(key, 0);
  copies_.add(key, std::move(page));
  return contents;
}

Buffer LaunchBlocks::keep_copy(const BlockKey& key, const Buffer& received) {
  if (Buffer earlier = hold_at_once(key); !earlier.empty()) return earlier;
  const std::size_t size = launch_.array(key.first).shape.bytes();
  workspace::Page page = workspace::Page::zeros(size);
  Buffer contents = workspace::zero_block(size);
  if (received.size() == size) {
    const workspace::Pager::Fresh fresh = pager_.adopt(received);
    page = fresh.page.loose();
    contents = fresh.memory.freeze();
  }
  launch_.note_copy(key, received.size());
  copies_.add(key, std::move(page));
  return contents;
}

}  // namespace tarn::worker
