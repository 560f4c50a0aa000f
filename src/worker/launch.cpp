#include "worker/launch.hpp"

namespace tarn::worker {

using workspace::BlockKey;

Launch::Launch(Host& host, std::shared_ptr<workspace::Workspace> workspace, StartLaunch message,
               const detail::Kernel* kernel)
    : host_(host),
      workspace_(std::move(workspace)),
      message_(std::move(message)),
      kernel_(kernel),
      views_(message_.slots),
      no_blocks_(message_.most_blocks),
      tables_(message_.slots, no_blocks_.data()),
      reports_due_(kernel == nullptr ? 0 : host.threads) {
  for (Slot slot = 0; slot < views_.size(); ++slot) {
    View& view = views_[slot];
    view.array = workspace_->array(slot);
    if (view.array == nullptr) continue;
    view.blocks = decltype(view.blocks)(view.array->layout.block_count());
    view.shifted = decltype(view.shifted)(view.array->layout.block_count());
    tables_[slot] = view.shifted.data();
  }
  if (const auto* loop = std::get_if<Loop>(&message_.kind)) {
    pieces_ = std::make_unique<Pieces>(*loop, kernel_->ordered, host.self.node, host.threads);
    state_ = kernel_->load(message_.job.packed.data());
  }
  if (reports_due_ == 0) final_.emplace();
}

Launch::~Launch() {
  if (state_ != nullptr) kernel_->unload(state_);
}

// The copies that the previous launch used come first.
void Launch::keep_copies_of(Launch& previous) {
  if (previous.ref().number + 1 != ref().number) return;
  std::size_t bytes = 0;
  const std::lock_guard lock(previous.mutex_);
  for (const auto* blocks : {&previous.at_hand_, &previous.kept_}) {
    for (const auto& [key, contents] : *blocks) {
      const workspace::OpenArray& array = *workspace_->array(key.first);
      if (message_.written.contains(array.spec.id) ||
          bytes + contents.size() > host_.most_kept_bytes ||
          workspace_->home_of(array.layout.group_of(key.second))->node == host_.self.node)
        continue;
      if (kept_.emplace(key, contents).second) bytes += contents.size();
    }
  }
}

bool Launch::bring_kept(const BlockKey& key) {
  const auto kept = kept_.find(key);
  if (kept != kept_.end()) install(key, kept->second);
  return kept != kept_.end();
}

void Launch::begin() {
  const auto* loop = std::get_if<Loop>(&message_.kind);
  if (loop == nullptr) return;
  if (!loop->stencil) {
    lender_ = std::make_unique<Lender>(*this);
    return lender_->begin();
  }
  sweeps_ = std::make_unique<Sweeps>(*this, *loop);
  sweeps_->fetch_halos();
}

const workspace::Home* Launch::home_of(const BlockKey& key) {
  const GroupId group = views_[key.first].array->layout.group_of(key.second);
  const workspace::Home* home = workspace_->home_of(group);
  if (home == nullptr)
    report({.status = fault(Code::kNotFound, "a read lies outside the snapshot"), .needed = group});
  return home;
}

Result<Buffer> Launch::hold(const BlockKey& key) {
  Result<Buffer> contents = workspace_->read(key, message_.turn.launch);
  if (!contents.ok()) give_up(contents.status());
  return contents;
}

Status Launch::load(const BlockKey& key) {
  Result<Buffer> contents = hold(key);
  if (contents.ok()) install(key, std::move(*contents));
  return contents.status();
}

bool Launch::bring(const BlockKey& key) {
  if (views_[key.first].find(key.second) != nullptr || bring_kept(key)) return true;
  const workspace::Home* home = home_of(key);
  return home != nullptr && home->node == host_.self.node && load(key).ok();
}

void Launch::ask_ahead(const BlockKey& /*key*/) {}

std::size_t Launch::working_bytes() const {
  return host_.cache.capacity_bytes() / 2 / host_.threads;
}

Result<workspace::BlockMemory> Launch::whole_writes(const BlockKey& key) {
  const Result<workspace::DenseWrites> dense = dense_writes(key);
  if (!dense.ok()) return dense.status();
  const workspace::OpenArray& array = *views_[key.first].array;
  dense->mark({array.spec.layout.block, {.count = array.layout.indices_of(key.second).count}});
  return dense->memory();
}

void Launch::install(const BlockKey& key, Buffer contents) {
  const std::byte* data = contents.data();
  const std::lock_guard lock(mutex_);
  if (!at_hand_.emplace(key, std::move(contents)).second) return;
  const View& view = views_[key.first];
  const std::uintptr_t shift = view.array->layout.shift_of(key.second) * view.array->element_size;
  view.blocks[key.second].store(data, std::memory_order_release);
  std::atomic_ref(view.shifted[key.second])
      .store(reinterpret_cast<std::uintptr_t>(data) - shift, std::memory_order_release);
}

Buffer Launch::contents(const BlockKey& key) {
  const std::lock_guard lock(mutex_);
  return at_hand_.at(key);
}

Result<workspace::DenseWrites> Launch::dense_writes(const BlockKey& key) {
  Result<workspace::DenseWrites> dense = workspace_->dense_writes(key, message_.turn);
  if (!dense.ok()) give_up(dense.status());
  const std::lock_guard lock(mutex_);
  assigned_.insert(key);
  return dense;
}

void Launch::obtain(const BlockKey& key, std::optional<NodeId> source, Done<> done) {
  if (views_[key.first].find(key.second) != nullptr || bring_kept(key)) return done(Nothing{});
  const workspace::Home* home = home_of(key);
  if (home == nullptr || is_over()) return done(fault(Code::kUnreachable, "the loop was given up"));
  auto& waiting = obtaining_[key];
  waiting.push_back(std::move(done));
  if (waiting.size() == 1) seek(key, source);
}

void Launch::seek(const BlockKey& key, std::optional<NodeId> source) {
  if (const NodeId home = home_of(key)->node; home != host_.self.node)
    return fetch(key, source && !peers_.is_replaced(*source) ? *source : home);
  const auto status = std::make_shared<Status>();
  host_.loop.offload([self = shared_from_this(), key, status] { *status = self->load(key); },
                     [self = shared_from_this(), key, status] { self->obtained(key, *status); });
}

void Launch::fetch(const BlockKey& key, NodeId source) {
  call<FetchBlock>(source, {ref(), key.first, key.second},
                   [this, key](const FetchBlock::Reply& reply, Duration) {
                     const std::size_t size = views_[key.first].array->shape.bytes();
                     if (reply.contents.size() == size) {
                       const workspace::BlockMemory aligned(size);
                       std::ranges::copy(reply.contents.bytes(), aligned.data());
                       install(key, aligned.freeze());
                     } else {
                       install(key, workspace::zero_block(size));
                     }
                     obtained(key, {});
                   });
}

void Launch::obtained(const BlockKey& key, const Status& status) {
  auto waiting = obtaining_.extract(key);
  if (waiting.empty()) return;
  for (const Done<>& done : waiting.mapped()) status.ok() ? done(Nothing{}) : done(status);
}

void Launch::send(Peers::Call call) {
  host_.loop.post([self = shared_from_this(), call = std::move(call)]() mutable {
    self->peers_.call(std::move(call));
  });
}

bool Launch::accept(const StandIn& stand_in) {
  if (peers_.is_replaced(stand_in.silent)) return false;
  if (!peers_.can_spare(stand_in.silent))
    give_up(fault(Code::kUnreachable, "node {} has fallen silent", number(stand_in.silent)),
            stand_in.silent);
  workspace_->move_homes(stand_in.silent, stand_in.node);
  peers_.replace(stand_in);
  // A copy that was to come by way of the silent worker might now wait for itself.
  for (const auto& [key, waiting] : obtaining_) seek(key, std::nullopt);
  if (stand_in.node != host_.self.node || !lender_) return false;
  auto estate = std::make_unique<Pieces>(std::get<Loop>(message_.kind), kernel_->ordered,
                                         stand_in.silent, host_.threads);
  if (estate->left() == 0 || !reopen()) return false;
  pieces_->adopt(std::move(estate));
  lender_->begin();
  return true;
}

bool Launch::reopen() {
  const std::lock_guard lock(mutex_);
  if (over_) return false;
  if (reports_due_ == 0) ++endings_due_;
  reports_due_ += host_.threads;
  if (final_) gathered_ = *std::exchange(final_, std::nullopt);
  return true;
}

void Launch::accept(Deliver delivery, Done<> done) {
  if (!is_first_copy(delivery.id)) return done(Nothing{});
  std::vector<BlockKey> piled;
  for (workspace::BlockWrites& writes : delivery.writes) {
    const View* target = view(writes.slot);
    if (target == nullptr || !writes.fit(*target->array))
      return done(fault(Code::kInvalid, "a worker was sent writes that fit no block"));
    const BlockKey key{writes.slot, writes.block};
    if (!writes.assignments.offsets.empty()) {
      const std::lock_guard lock(mutex_);
      assigned_.insert(key);
    }
    if (workspace_->has_earlier_writes(key, message_.turn.launch)) piled.push_back(key);
    if (Status status = workspace_->add_writes(std::move(writes), message_.turn); !status.ok())
      return done(status);
  }
  if (piled.empty()) return done(Nothing{});
  const auto status = std::make_shared<Status>();
  host_.loop.offload(
      [self = shared_from_this(), piled = std::move(piled), status] {
        for (std::size_t k = 0; k < piled.size() && status->ok(); ++k)
          *status = self->workspace_->apply_earlier_writes(piled[k], self->message_.turn.launch);
      },
      [status, done = std::move(done)] { status->ok() ? done(Nothing{}) : done(*status); });
}

void Launch::keep(workspace::BlockWrites writes) {
  Status status =
      workspace_->apply_earlier_writes({writes.slot, writes.block}, message_.turn.launch);
  if (status.ok()) status = workspace_->add_writes(std::move(writes), message_.turn);
  if (!status.ok()) give_up(std::move(status));
}

void Launch::reply_to(Done<Outcome> done) {
  if (is_over()) return done(why_over());
  if (final_) return done(*final_);
  askers_.push_back(std::move(done));
}

void Launch::note_failure(Index iteration) {
  Index lowest = lowest_failure();
  while (iteration < lowest && !lowest_failure_.compare_exchange_weak(lowest, iteration)) {
  }
}

void Launch::report(Outcome outcome) {
  const std::lock_guard lock(mutex_);
  if (over_) return;
  if (outcome.status.ok()) {
    outcome_.add(std::move(outcome));
    if (--reports_due_ > 0) return;
    note_dense_writes();
    if (sweeps_) add_to(outcome_.read, sweeps_->read());
    outcome = std::move(outcome_);
  } else {
    outcome_ = outcome;
    over_ = true;
    host_.wake_threads();
  }
  host_.loop.post([self = shared_from_this(), outcome = std::move(outcome)]() mutable {
    self->finish(std::move(outcome));
  });
}

bool Launch::expect_report() {
  const std::lock_guard lock(mutex_);
  if (over_ || reports_due_ == 0) return false;
  ++reports_due_;
  return true;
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

void Launch::note_dense_writes() {
  for (const BlockKey& key : assigned_) {
    const workspace::OpenArray& array = *views_[key.first].array;
    outcome_.groups_written.insert(array.layout.group_of(key.second));
    outcome_.arrays_written.insert(array.spec.id);
    if (workspace_->is_covered(key, message_.turn.launch))
      outcome_.overwritten[array.spec.id].add(key.second);
  }
}

// A launch may be given up after it has replied, while it serves others. They hear of it from their
// calls.
void Launch::finish(Outcome outcome) {
  gathered_.add(std::move(outcome));
  if (gathered_.status.ok() && --endings_due_ > 0) return;
  final_ = std::exchange(gathered_, {});
  for (const Done<Outcome>& done : std::exchange(askers_, {})) done(*final_);
  if (final_->status.ok()) return;
  while (!obtaining_.empty()) obtained(BlockKey(obtaining_.begin()->first), final_->status);
}

}  // namespace tarn::worker
