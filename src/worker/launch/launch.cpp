#include "worker/launch/launch.hpp"

#include <future>

#include "store/blocks/coarse.hpp"
#include "worker/statics.hpp"
#include "worker/stray.hpp"

namespace tarn::worker {

using workspace::BlockKey;

namespace {

constexpr std::size_t kKeptShare = 8;  // Of the memory, for copies that one launch leaves the next.
constexpr std::size_t kMostWorkingBytes = std::size_t{1} << 32;
constexpr Index kMostBlocksAhead = 4;
// A run of blocks that have been read takes a tenth of this, with its copies on the way to the
// caller.
constexpr std::size_t kMemoryPerRunRead = 1024;
constexpr std::size_t kFewestRunsRead = 1 << 16;

std::uint64_t mark_of(Slot slot) { return std::uint64_t{1} << (slot % 64); }

}  // namespace

Launch::Launch(Host& host, std::shared_ptr<workspace::Workspace> workspace, StartLaunch message,
               const detail::Kernel* kernel)
    : host_(host),
      workspace_(std::move(workspace)),
      message_(std::move(message)),
      kernel_(kernel),
      no_blocks_(message_.most_blocks) {
  if (message_.job.known_failure && !is_serial())
    lowest_failure_ = message_.job.known_failure->iteration;
  const std::size_t seats = kernel == nullptr ? 1 : host.threads + 1;
  pinned_.reserve(seats);
  while (pinned_.size() < seats)
    pinned_.emplace_back(*workspace_, message_.slots, no_blocks_.data());
  if (std::holds_alternative<Loop>(message_.kind)) {
    pieces_ = pieces_of(host.self.node);
    const auto load = [this] { state_ = kernel_->load(message_.job.packed.data()); };
    kernel_->is_read_only ? state_heap_.fill(load) : load();
  }
}

Launch::~Launch() {
  if (forecast_) forecast_->end();
  if (state_ != nullptr) state_heap_.empty([this] { kernel_->unload(state_); });
}

std::uint32_t Launch::choose_threads() const {
  if (is_serial()) return 1;
  const bool uses_disk = pager_.is_paging() ||
                         std::ranges::any_of(workspace_->spec().arrays, [this](const auto& open) {
                           return is_on_disk(open.slot);
                         });
  return uses_disk ? pager_.affordable_threads() : host_.threads;
}

std::unique_ptr<Pieces> Launch::pieces_of(NodeId runner) const {
  using enum Pieces::Cut;
  return std::make_unique<Pieces>(std::get<Loop>(message_.kind),
                                  is_serial() || kernel_->ordered ? kChunks : kBlocks, runner,
                                  threads_);
}

void Launch::keep_copies_of(Launch& previous) {
  if (previous.ref().number + 1 != ref().number) return;
  copies_.inherit(
      previous.copies_, host_.cache.capacity_bytes() / kKeptShare,
      [this](BlockKey key) { return !message_.written.contains(array(key.first).spec.id); });
}

void Launch::begin() {
  on_shortage_ = std::make_shared<Task>([&host = host_, weak = weak_from_this()] {
    host.wake_threads();
    host.loop.post([weak] {
      if (const std::shared_ptr<Launch> self = weak.lock())
        self->pinned_.front().heed(self->pager_, 0);
    });
  });
  pager_.watch_shortages(on_shortage_);
  forecast_writes();
  const auto* loop = std::get_if<Loop>(&message_.kind);
  if (loop == nullptr || !loop->stencil) return;
  sweeps_ = std::make_unique<Sweeps>(*this, *loop);
  sweeps_->fetch_halos();
}

void Launch::forecast_writes() {
  if (progress() && pieces_->can_sample()) {
    const auto array_bytes = [this] {
      double bytes = 0;
      for (const workspace::ArraySpec& spec : workspace_->spec().arrays) {
        const workspace::OpenArray& open = array(spec.slot);
        if ((written_slots_ & mark_of(spec.slot)) != 0)
          bytes += static_cast<double>(open.layout.block_count()) *
                   static_cast<double>(open.shape.bytes());
      }
      return bytes;
    };
    forecast_ = std::make_shared<workspace::SpillForecast>(
        workspace::SpillForecast::Loop{[this] { return pieces_->progress(); }, array_bytes,
                                       [this] { pieces_->begin_sample(); },
                                       [this] { return pieces_->is_sampling(); }},
        message_.nodes.size());
  }
  pager_.heed(forecast_);
}

const workspace::Home* Launch::home_of(const BlockKey& key) {
  const GroupId group = array(key.first).layout.group_of(key.second);
  const workspace::Home* home = workspace_->home_of(group);
  if (home == nullptr) report(strayed_to(group));
  return home;
}

bool Launch::is_home_of(const BlockKey& key) const {
  const workspace::Home* home = workspace_->home_of(array(key.first).layout.group_of(key.second));
  return home != nullptr && home->node == host_.self.node;
}

std::size_t Launch::working_bytes() const {
  return std::min(pager_.launch_share() / 4 / threads_, kMostWorkingBytes);
}

bool Launch::is_on_disk(Slot slot) const {
  const workspace::OpenArray& open = array(slot);
  const std::uint64_t homes =
      std::min<std::uint64_t>(open.spec.layout.shares, message_.nodes.size());
  return open.layout.block_count() * open.shape.bytes() / std::max<std::uint64_t>(homes, 1) >
         pager_.allowance() / 2;
}

// What one thread has paid to copy, the others should not go on reading element by element.
const std::uintptr_t* const* Launch::tables() {
  PinnedBlocks& hand = pinned_[PinnedBlocks::seat()];
  hand.heed(pager_, working_bytes() / 2);
  while (hand.copies_seen < copies_.count()) {
    const BlockKey key = copies_.added(hand.copies_seen++);
    if (!pager_.is_paging()) bring(key);
  }
  return hand.tables();
}

Result<Buffer> Launch::hold(const BlockKey& key) {
  TARN_CHECK(is_home_of(key));
  read_ahead_.take(key);
  return or_give_up(workspace_->read(key, message_.turn.launch));
}

Buffer Launch::hold_at_once(const BlockKey& key) {
  return is_home_of(key) ? workspace_->read_at_once(key, message_.turn.launch)
                         : copies_.hold_at_once(key);
}

void Launch::take(const BlockKey& key, Buffer contents) {
  PinnedBlocks& hand = pinned_[PinnedBlocks::seat()];
  hand.heed(pager_, PinnedBlocks::seat() == 0 ? 0 : working_bytes() / 2);
  // Unless iterations are long, all threads have pieces that read the same blocks.
  if (PinnedBlocks::seat() != 0 && !workspace::is_zero_block(contents))
    bytes_scanned_ += contents.size() / (kernel_->has_long_iterations ? 1 : threads());
  hand.take(key, std::move(contents));
}

bool Launch::bring(const BlockKey& key) {
  if (view(key.first)->find(key.second) != nullptr) return true;
  Buffer contents = hold_at_once(key);
  if (contents.empty()) return false;
  take(key, std::move(contents));
  if (pager_.is_paging() && is_home_of(key)) read_ahead_of(key);
  return true;
}

Status Launch::load(const BlockKey& key) {
  if (bring(key)) return {};
  read_ahead_of(key);
  pinned_[PinnedBlocks::seat()].heed(pager_, working_bytes() / 2);
  Result<Buffer> contents = is_home_of(key) ? hold(key) : await_copy(key);
  if (contents.ok()) take(key, std::move(*contents));
  return contents.status();
}

// The thread waits, and not just its fiber, so nothing else runs in the middle of an iteration.
Result<Buffer> Launch::await_copy(const BlockKey& key) {
  const auto copy = std::make_shared<std::promise<Buffer>>();
  std::future<Buffer> coming = copy->get_future();
  fetch_copy(key, std::nullopt, [copy](Buffer contents) { copy->set_value(std::move(contents)); });
  Buffer contents = coming.get();
  if (contents.empty()) return fault(Code::kUnreachable, "the loop was given up");
  return contents;
}

void Launch::fetch_copy(const BlockKey& key, std::optional<NodeId> source,
                        std::function<void(Buffer)> done) {
  host_.loop.post([self = shared_from_this(), key, source, done = std::move(done)] {
    self->obtain(key, source, [done](const Result<Buffer>& contents) {
      done(contents.ok() ? *contents : Buffer());
    });
  });
}

void Launch::read_ahead_of(const BlockKey& key) {
  using enum ReadAhead::Order;
  const workspace::OpenArray& open = array(key.first);
  if (!pieces_ || open.layout.is_cyclic()) return;
  const auto order = kernel_->has_long_iterations && !kernel_->works_by_rows ? kColumns : kOwn;
  const auto depth =
      std::min<Index>(kMostBlocksAhead + (order == kOwn ? threads_ : 0),
                      static_cast<Index>(all_working_bytes() / 4 / open.shape.bytes()));
  for (const BlockNumber block : read_ahead_.after(key, open.layout, order, depth))
    ask_ahead({key.first, block});
}

void Launch::ask_ahead(const BlockKey& key) {
  if (is_home_of(key) && hold_at_once(key).empty() && read_ahead_.ask(key))
    host_.loop.post([self = shared_from_this(), key] { self->loader_.read_ahead(key); });
}

Result<std::shared_ptr<workspace::Draft>> Launch::draft(const BlockKey& key) {
  written_slots_ |= mark_of(key.first);
  {
    const std::lock_guard lock(mutex_);
    assigned_.insert(key);
  }
  return workspace_->draft(key, message_.turn);
}

Result<workspace::DenseWrites> Launch::dense_writes(const BlockKey& key) {
  const auto found = draft(key);
  return or_give_up<workspace::DenseWrites>(found.ok() ? (*found)->open() : found.status());
}

Result<workspace::BlockMemory> Launch::whole_writes(const BlockKey& key) {
  const auto found = draft(key);
  return or_give_up<workspace::BlockMemory>(found.ok() ? (*found)->open_whole() : found.status());
}

void Launch::obtain(const BlockKey& key, std::optional<NodeId> source, Done<Buffer> done) {
  const workspace::Home* home = home_of(key);
  if (home == nullptr || is_over()) return done(fault(Code::kUnreachable, "the loop was given up"));
  if (Buffer contents = hold_at_once(key); !contents.empty()) return done(std::move(contents));
  if (home->node == host_.self.node) return loader_.read(key, std::move(done));
  // Workers that joined a launch after a stand-in rank the holders differently.
  loader_.copy(key, source && !peers_.has_stand_ins() ? *source : home->node, source.has_value(),
               std::move(done));
}

Buffer Launch::keep_copy(const BlockKey& key, const Buffer& received) {
  if (Buffer earlier = hold_at_once(key); !earlier.empty()) return earlier;
  const std::size_t size = array(key.first).shape.bytes();
  workspace::Page page = workspace::Page::zeros(size);
  Buffer contents = workspace::zero_block(size);
  if (received.size() == size) {
    const workspace::Pager::Fresh fresh = pager_.allocate(size);
    std::memcpy(fresh.memory.data(), received.data(), size);
    page = fresh.page.loose();
    contents = fresh.memory.freeze();
  }
  // Any iteration or call may now find it at hand.
  read_log_.add(key);
  const std::lock_guard lock(mutex_);
  outcome_.read[array(key.first).spec.id].add(key.second);
  outcome_.traffic.arrays[array(key.first).spec.name].bytes_copied += received.size();
  copies_.add(key, std::move(page));
  return contents;
}

void Launch::send(Peers::Call call) {
  host_.loop.post([self = shared_from_this(), call = std::move(call)]() mutable {
    self->peers_.call(std::move(call));
  });
}

void Launch::on_loop(std::function<void(LaunchLoop&)> task) {
  host_.loop.post([self = shared_from_this(), task = std::move(task)] { task(self->loop_side_); });
}

void Launch::accept(const StandIn& stand_in) {
  if (peers_.is_replaced(stand_in.silent)) return;
  if (!peers_.can_spare(stand_in.silent))
    give_up(fault(Code::kUnreachable, "node {} has fallen silent", number(stand_in.silent)),
            stand_in.silent);
  workspace_->move_homes(stand_in.silent, stand_in.node);
  loop_side_.courier.replace(stand_in);
  peers_.replace(stand_in);
  // A copy that was to come by way of the silent worker might now wait for itself.
  loader_.ask_homes_again();
  if (stand_in.node != host_.self.node || !pieces_ || sweeps_) return;
  pieces_->adopt(pieces_of(stand_in.silent));
  add_work();
}

Status Launch::keep(workspace::BlockWrites writes) {
  written_slots_ |= mark_of(writes.slot);
  if (!writes.assignments.offsets.empty()) {
    const std::lock_guard lock(mutex_);
    assigned_.emplace(writes.slot, writes.block);
  }
  return workspace_->add_writes(std::move(writes), message_.turn);
}

void Launch::reply_to(Done<Outcome> done) {
  std::optional<Duration> budget;
  if (pieces_ && !sweeps_ && !is_serial()) {
    budget.emplace(placement::Planner::first_budget_ns(message_.policy, message_.nodes.size()));
  } else if (message_.job.watched_after) {
    budget = Overrun::kBetweenLooks;
  }
  loop_side_.reporter.ask(budget, std::move(done));
}

void Launch::note_failure(Index iteration) {
  Index lowest = lowest_failure();
  while (iteration < lowest && !lowest_failure_.compare_exchange_weak(lowest, iteration)) {
  }
}

// A launch may be given up after it has replied, while it serves others. They hear of it from their
// calls.
void Launch::report(Outcome outcome) {
  const std::lock_guard lock(mutex_);
  if (over_) return;
  if (outcome.status.ok()) {
    outcome_.add(std::move(outcome));
    const std::size_t most_runs =
        std::max(host_.cache.memory_bytes() / kMemoryPerRunRead, kFewestRunsRead);
    if (host_.cache.memory_bytes() != 0 && blocks::runs_in(outcome_.read) > most_runs)
      outcome_.read = blocks::coarsened(outcome_.read, most_runs / 2);
    return;
  }
  if (outcome.status.code == Code::kCannotSpill && !outcome.suspect)
    outcome.suspect = host_.self.node;
  end(std::move(outcome));
  host_.wake_threads();
}

void Launch::supersede(Status status) {
  const std::lock_guard lock(mutex_);
  if (!over_) end({.status = std::move(status)});
}

void Launch::end(Outcome outcome) {
  outcome_ = std::move(outcome);
  over_ = true;
  on_loop([this](LaunchLoop& loop) {
    loop.reporter.review();
    loop.courier.close();
    loader_.fail_all(why_over().status);
  });
}

void Launch::add_work() {
  ++epoch_;
  host_.wake_threads();
}

void Launch::rest(std::uint64_t epoch, Outcome outcome) {
  report(std::move(outcome));
  const std::lock_guard lock(mutex_);
  if (epoch > rested_epoch_) resting_ = 0;
  rested_epoch_ = std::max(rested_epoch_, epoch);
  if (epoch == rested_epoch_ && ++resting_ == threads())
    on_loop([](LaunchLoop& loop) { loop.reporter.review(); });
}

bool Launch::is_idle() {
  const std::lock_guard lock(mutex_);
  return resting_ == threads() && rested_epoch_ == epoch_ && !exchange_.has_unarrived();
}

Outcome Launch::outcome() {
  std::unique_lock lock(mutex_);
  for (const BlockKey& key : std::exchange(assigned_, {})) {
    const workspace::OpenArray& open = array(key.first);
    outcome_.groups_written.insert(open.layout.group_of(key.second));
    outcome_.arrays_written.insert(open.spec.id);
    if (workspace_->is_covered(key, message_.turn.launch))
      outcome_.overwritten[open.spec.id].add(key.second);
  }
  for (ambient::UsedFile& file : read_log_.files()->after(0))
    outcome_.files.insert(std::move(file));
  if (sweeps_) add_to(outcome_.read, sweeps_->read());
  if (kernel_ == nullptr || over_ || std::exchange(concluded_at_, epoch_) == epoch_)
    return outcome_;
  Outcome concluded = outcome_;
  lock.unlock();
  statics::conclude(*this, concluded);
  diagnostics::Output printed = diagnostics::take_output();
  concluded.output.add(printed);
  report({.status = concluded.status,
          .statics = concluded.statics,
          .thread = concluded.thread,
          .segments = concluded.segments,
          .output = std::move(printed)});
  return concluded;
}

Outcome Launch::failure_so_far() {
  if (!has_failed()) return {};
  report({.output = diagnostics::take_output()});
  const std::lock_guard lock(mutex_);
  return {.failure = outcome_.failure, .read = outcome_.read, .output = outcome_.output};
}

void Launch::note_caller(NodeId node) {
  if (callers_.insert(node).second) ++caller_count_;
}

Load Launch::load_since(Time arrived) const {
  return {static_cast<float>((host_.loop.now() - arrived).count()),
          static_cast<float>(host_.backlog_ns), caller_count_};
}

Outcome Launch::why_over() {
  const std::lock_guard lock(mutex_);
  return outcome_;
}

}  // namespace tarn::worker
