#include "caller/history/keeper.hpp"

#include <cerrno>
#include <future>
#include <random>

#include "history/lines.hpp"

namespace tarn::history {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestSpan = 40ms;  // Workers measure nothing shorter.
constexpr Duration kBetweenTicks = 1s;
constexpr std::size_t kBytesSentEachTick = 32 << 10;
constexpr Duration kLongestWaitAtEnd = 2s;
constexpr Duration kLongestAbsence = 120s;
constexpr net::CallOptions kPatientCall{.patience = 10s};

Trouble trouble_of(placement::Resource resource) {
  using enum placement::Resource;
  return resource == kLink   ? Trouble::kSlowLink
         : resource == kDisk ? Trouble::kSlowDisk
                             : Trouble::kSlowCores;
}

}  // namespace

Keeper::Keeper(Surroundings surroundings) : surroundings_(std::move(surroundings)) {
  constexpr std::uint64_t kHighestId = (std::uint64_t{1} << 48) - 1;
  std::random_device random;
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  run_.summary = {.id = std::uniform_int_distribution<std::uint64_t>(0, kHighestId)(random),
                  .program = std::string(program_invocation_short_name).substr(0, 100),
                  .began_unix = now.count()};
}

void Keeper::open(const Subject& subject) {
  const std::lock_guard lock(mutex_);
  open_.push_back(&subject);
  note_change();
}

void Keeper::close(const Subject& subject) {
  const std::lock_guard lock(mutex_);
  std::erase(open_, &subject);
  note_change();
}

void Keeper::note(Span::Kind kind, const std::string& what, bool is_replay, Time began,
                  std::span<const Part> parts, bool has_failed) {
  const Time now = loop_.now();
  std::unique_lock lock(mutex_);
  Site& site = run_.count(kind, what, clock(began), clock(now), is_replay || has_failed);
  note_change();
  std::vector<Part> timed;
  for (const Part& part : parts) {
    const Time done = clocks_.done_at(part, began);
    if (now - began >= kShortestSpan) timed.emplace_back(part).done = {done};
  }
  if (now - began < kShortestSpan) return;
  Span span{kind,       what,         is_replay,
            has_failed, clock(began), std::chrono::duration<float>(now - began).count()};
  const std::vector<Machine> machines = span.sum_up(timed, began);
  evidence_.weigh(span, machines);
  run_.keep(span, site);
  lock.unlock();
  if (surroundings_.print != nullptr) surroundings_.print(lines_of(span, run_.summary.began_unix));
}

void Keeper::note(Setback setback) {
  setback.at = clock(loop_.now());
  if (surroundings_.print != nullptr)
    surroundings_.print(lines_of(setback, run_.summary.began_unix));
  const std::lock_guard lock(mutex_);
  if (setback.node && evidence_.weigh(setback) && asking_.insert(*setback.node).second) {
    const auto lost = std::chrono::ceil<Duration>(std::chrono::duration<float>(setback.lost_s));
    loop_.post(
        [this, node = *setback.node, since = loop_.now() - lost] { ask_about(node, since); });
  }
  run_.add(std::move(setback));
  note_change();
}

// A machine that refuses a connection is up, and so its node has ended.
void Keeper::ask_about(NodeId node, Time since) {
  const auto take = [=, this](const Result<AskAboutAbsence::Reply>& reply) {
    const std::lock_guard lock(mutex_);
    const bool is_gone =
        reply.ok()
            ? reply->started.time > since
            : reply.status().message.ends_with(std::generic_category().message(ECONNREFUSED));
    if (is_gone) {
      evidence_.note_fate(node, Trouble::kKilled);
    } else if (reply.ok() && reply->stopped_s > 0 && reply->resumed.time > since - 1s) {
      evidence_.note_fate(node, Trouble::kPaused, reply->stopped_s);
    } else if (!reply.ok() && loop_.now() < since + kLongestAbsence) {
      return loop_.after(kBetweenTicks, [=, this] { ask_about(node, since); });
    }
    asking_.erase(node);
    note_change();
  };
  net::call(surroundings_.transport, {node}, AskAboutAbsence{}, kPatientCall, take);
}

// A program that does nothing has no timer.
void Keeper::note_change() {
  has_changed_ = true;
  if (std::exchange(is_ticking_, true)) return;
  ticked_at_ = loop_.now();
  loop_.post([this] { loop_.after(kBetweenTicks, [this] { tick(); }); });
}

void Keeper::tick() {
  std::unique_lock lock(mutex_);
  is_ticking_ = has_changed_ || !open_.empty();
  if (!is_ticking_) return;
  const Time now = loop_.now();
  const double seconds = clock(now) - clock(std::exchange(ticked_at_, now));
  const auto health = surroundings_.health();
  for (const auto& [node, slow] : health->slow) {
    if (slow.is_stopping || slow.lacks_descriptors) continue;
    evidence_.note_verdict(node, trouble_of(slow.resource), slow.speed, slow.is_set_aside(),
                           clock(now), seconds);
  }
  lock.unlock();
  if (now >= next_send_) send(false, [] {});
  loop_.after(kBetweenTicks, [this] { tick(); });
}

void Keeper::send(bool has_ended, const std::function<void()>& on_reply) {
  const auto map = surroundings_.map();
  std::unique_lock lock(mutex_);
  has_changed_ = !sending_.empty();
  run_.suspects = evidence_.suspects(run_.in_loops_s + run_.in_saves_s);
  for (Suspect& suspect : run_.suspects) {
    const auto member = std::ranges::find(map->members, suspect.node, &catalog::Member::id);
    if (member != map->members.end()) suspect.machine = member->host;
    // Whatever slowed it before, it has yet to answer.
    if (asking_.contains(suspect.node) && suspect.trouble != Trouble::kKilled &&
        suspect.trouble != Trouble::kWorkerLost)
      suspect.trouble = Trouble::kSilent;
  }
  run_.running = open_.empty() ? "" : open_.front()->what.substr(0, Run::kLongestText);
  run_.running_since = open_.empty() ? 0 : clock(open_.front()->began);
  Summary& summary = run_.summary;
  summary.seconds = clock(loop_.now());
  summary.has_ended |= has_ended;
  summary.machines = static_cast<std::uint32_t>(map->members.size());
  summary.suspect = run_.suspects.empty() ? std::nullopt : std::optional(run_.suspects.front());
  const KeepRun message{summary, wire::encode_flat(run_)};
  lock.unlock();
  next_send_ = loop_.now() + kBetweenTicks * (message.run.size() / kBytesSentEachTick);
  for (const NodeId node : map->catalog) {
    if (!sending_.insert(node).second && !has_ended) continue;
    net::call(surroundings_.transport, {node}, message, kPatientCall,
              [this, node, on_reply](const Result<Nothing>&) {
                sending_.erase(node);
                on_reply();
              });
  }
}

void Keeper::end() {
  if (const std::lock_guard lock(mutex_); run_.sites.empty() && open_.empty()) return;
  const auto kept = std::make_shared<std::promise<void>>();
  const std::future<void> is_kept = kept->get_future();
  loop_.post([this, kept] {
    const auto needed = std::make_shared<std::size_t>(surroundings_.map()->catalog.size() / 2 + 1);
    send(true, [kept, needed] {
      if (--*needed == 0) kept->set_value();
    });
  });
  is_kept.wait_for(kLongestWaitAtEnd);
}

}  // namespace tarn::history
