#include "worker/launch/running_stream.hpp"

namespace tarn::worker {
namespace {

// Requests go out half of these at a time, and so share their packets.
constexpr std::size_t kMostMembersAhead = 32;
constexpr std::size_t kMostHaloBytesAhead = std::size_t{8} << 20;

}  // namespace

RunningStream::RunningStream(Host& host, StartLaunch message, Start start)
    : host_(host),
      stream_(std::get<Stream>(std::exchange(message.kind, Idle{}))),
      common_(std::move(message)),
      start_(std::move(start)) {
  common_.spec.reset();
}

void RunningStream::begin(const Patterns& patterns) {
  for (const Stream::Member& member : stream_.members) {
    const auto found = patterns.find(member.pattern);
    if (found == patterns.end()) return give_up({.status = left_its_plan()});
    if (auto counts = stream_.requests.extract(member.pattern))
      found->second->requests = counts.mapped()[host_.self.node];
    patterns_.push_back(found->second);
  }
  patterns_.empty() ? end() : begin_next();
}

void RunningStream::begin_next() {
  const std::size_t member = begun_++;
  const Pattern& pattern = *patterns_[member];
  has_run_ = false;
  served_.clear();
  ask_ahead();

  StartLaunch message = common_;
  message.turn.launch += member;
  if (member > 0) message.written = std::move(stream_.members[member - 1].written);
  message.kind.emplace<Loop>(pattern.loop).save =
      begun_ == patterns_.size() ? stream_.save : std::nullopt;
  message.job.kernel = pattern.address;
  message.job.packed = std::move(stream_.members[member].packed);
  start_(std::move(message), pattern.kernel, [&](const std::shared_ptr<Launch>& launch) {
    launch_ = launch;
    launch->begin(pattern, [weak = weak_from_this(), member] {
      if (const auto self = weak.lock()) self->release_homes(member);
    });
    if (auto early = early_halos_.extract(member))
      for (auto& [node, halos] : early.mapped())
        launch->planned()->take_halos(node, std::move(halos));
    launch->loop_side().reporter.ask(std::nullopt,
                                     [weak = weak_from_this()](const Result<Outcome>& outcome) {
                                       if (const auto self = weak.lock())
                                         self->end_member(*outcome);
                                     });
  });
}

void RunningStream::ask_ahead() {
  if (asked_ >= begun_ + kMostMembersAhead / 2) return;
  const std::size_t most_bytes =
      std::min(kMostHaloBytesAhead, host_.cache.pager().launch_share() / 16);
  const std::size_t last = std::min(begun_ + kMostMembersAhead, patterns_.size());
  for (std::size_t member = begun_ - 1, bytes = 0; member < last; ++member) {
    const Supply* supply = patterns_[member]->supply.get();
    bytes += supply != nullptr ? supply->bytes_fetched : 0;
    if (member >= begun_ && bytes > most_bytes) return;
    if (member < asked_) continue;
    ++asked_;
    if (supply == nullptr) continue;
    for (const auto& [node, neighbour] : supply->neighbours) ask(member, node, neighbour.parts);
  }
}

void RunningStream::ask(std::size_t member, NodeId node, decltype(FetchHalos::parts) parts) {
  ++unanswered_;
  const FetchHalos request{{common_.workspace, first_ + static_cast<std::uint32_t>(member)},
                           host_.self.node,
                           std::move(parts)};
  const auto take = [this, self = shared_from_this(), member, node,
                     has_parts = !request.parts.empty()](Result<FetchHalos::Reply> reply) {
    --unanswered_;
    if (has_ended_) return;
    if (!reply.ok()) return give_up({.status = reply.status(), .suspect = node});
    heard_at_[node] = host_.loop.now();
    if (has_parts && member >= begun_) {
      early_halos_[member].emplace_back(node, std::move(*reply));
    } else if (has_parts) {
      launch_->planned()->take_halos(node, std::move(*reply));
    }
    review();
  };
  net::call(host_.transport, {node, host_.self.program}, request,
            {.patience = std::chrono::milliseconds(common_.patience_ms)}, take);
}

// The last member stays until the caller has heard from everybody.
void RunningStream::release_homes(std::size_t member) {
  if (!has_ended_ && member + 1 < patterns_.size())
    for (const NodeId node : patterns_[member]->supply->homes_of_copies) ask(member, node, {});
  review();
}

void RunningStream::note_served(LaunchRef ref, NodeId asker, bool had_parts) {
  if (has_ended_ || ref.number - first_ + 1 != begun_) return;
  served_.emplace(asker, had_parts);
  review();
}

void RunningStream::end_member(const Outcome& outcome) {
  if (has_ended_) return;
  if (!outcome.status.ok()) return give_up(outcome);
  if (outcome.failure)
    return give_up({.status = left_its_plan(), .needs_new_workers = outcome.failure->crashed});
  outcome_.has_spilled |= outcome.has_spilled;
  add_to(outcome_.read, outcome.read);
  add_to(outcome_.overwritten, outcome.overwritten);
  outcome_.groups_written.insert(outcome.groups_written.begin(), outcome.groups_written.end());
  outcome_.partials = outcome.partials;
  outcome_.plans.moved[stream_.members[begun_ - 1].pattern].add(outcome.traffic);
  has_run_ = true;
  review();
}

void RunningStream::review() {
  if (has_ended_ || !has_run_) return;
  if (launch_->is_over()) return give_up(launch_->why_over());
  const bool is_last = begun_ == patterns_.size();
  if (is_last ? unanswered_ > 0 : served_.size() < patterns_[begun_ - 1]->requests) return;
  if (launch_->planned() != nullptr && !launch_->planned()->has_all()) return;
  const Time now = host_.loop.now();
  outcome_.plans.member_ns.push_back(
      static_cast<float>((now - std::exchange(began_, now)).count()));
  is_last ? end() : begin_next();
}

// Those who wait for its later members go on waiting until the workspace is closed. So the caller
// hears of the cause, and not of its effects.
void RunningStream::give_up(Outcome outcome) {
  if (has_ended_) return;
  if (launch_) launch_->give_up(outcome.status, outcome.suspect);
  outcome_ = std::move(outcome);
  end();
}

void RunningStream::end() {
  has_ended_ = true;
  launch_ = nullptr;
  early_halos_.clear();
  for (const Done<Outcome>& done : std::exchange(askers_, {})) done(outcome_);
}

void RunningStream::reply_to(Done<Outcome> done) {
  has_ended_ ? done(outcome_) : askers_.push_back(std::move(done));
}

bool RunningStream::has_heard_since(NodeId node, Time time) const {
  const auto found = heard_at_.find(node);
  return found != heard_at_.end() && found->second > time;
}

}  // namespace tarn::worker
