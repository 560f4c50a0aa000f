#include "node/history_service.hpp"

#include <unistd.h>

#include <cmath>

namespace tarn::node {
namespace {

constexpr std::size_t kMostTurns = 256;
constexpr int kTriesToList = 20;
constexpr Duration kBetweenTries = std::chrono::seconds(3);
constexpr Duration kLongestWaitForRecord = std::chrono::seconds(30);
constexpr Duration kBetweenSignsOfLife = std::chrono::milliseconds(500);

bool is_reasonable(const history::KeepRun& message) {
  const history::Summary& summary = message.summary;
  return message.run.size() <= history::KeepRun::kMostBytes && std::isfinite(summary.began_unix) &&
         std::isfinite(summary.seconds) &&
         size_of(wire::encode(summary)) <= 4 * history::Run::kLongestText;
}

Status check_reader(const net::Caller& caller, const std::string& owner) {
  if (caller.role == net::Caller::Role::kNode && caller.user.empty()) return {};
  if (caller.role == net::Caller::Role::kClient && (caller.user.empty() || caller.user == owner))
    return {};
  return fault(Code::kDenied, "only a run's own user and the operator may see it");
}

}  // namespace

HistoryService::HistoryService(net::Transport& transport, os::Path folder)
    : transport_(transport),
      loop_(transport.scheduler()),
      lacks_runs_(::access(folder.c_str(), F_OK) != 0),
      archive_(std::move(folder)) {
  using history::AskAboutAbsence, history::GetRun, history::KeepRun, history::KeptRun,
      history::ListRuns;
  net::serve<KeepRun>(transport, std::bind_front(&HistoryService::keep, this));
  net::serve<ListRuns>(transport, [this](const net::Caller& caller, ListRuns wanted, auto done) {
    if (!caller.user.empty() && !wanted.user) wanted.user = caller.user;
    if (Status may = check_reader(caller, wanted.user.value_or("")); !may.ok()) return done(may);
    in_turn<ListRuns::Reply>([this, wanted] { return archive_.list(wanted); },
                             [this, done](Result<ListRuns::Reply> runs) {
                               if (!runs.ok()) return done(runs);
                               for (KeptRun& run : *runs) mark_if_running(run);
                               done(std::move(runs));
                             });
  });
  net::serve<GetRun>(transport, [this](const net::Caller& caller, const GetRun& wanted, auto done) {
    if (Status may = check_reader(caller, wanted.user); !may.ok()) return done(may);
    in_turn<KeptRun>([this, wanted] { return archive_.get(wanted.user, wanted.id); }, done);
  });
  net::serve<AskAboutAbsence>(transport, [this](const net::Caller&, AskAboutAbsence, auto done) {
    notice_stop();
    done(absence_);
  });
  watch_for_stops();
}

void HistoryService::keep(const net::Caller& caller, history::KeepRun message, const Done<>& done) {
  if (Status may = check_reader(caller, caller.user); !may.ok()) return done(may);
  if (!is_reasonable(message)) return done(fault(Code::kLimit, "the run's record is too large"));
  running_[caller.client] = {caller.user, message.summary.id};
  store({caller.user, std::move(message.summary), false, message.run}, done);
}

// A move may replace all the nodes at once, and the old ones leave soon after. So a newcomer asks
// as the move begins, which waits for that, and again at its end, for the runs that came meanwhile.
void HistoryService::follow(NodeId self, const std::vector<NodeId>& catalog,
                            std::vector<NodeId> holders) {
  const bool keeps_runs = std::ranges::count(catalog, self) > 0;
  const bool is_newcomer =
      std::ranges::count(holders, self) > 0 && std::ranges::count(holders_, self) == 0;
  std::set<NodeId> peers(holders.begin(), holders.end());
  peers.insert(holders_.begin(), holders_.end());
  holders_ = std::move(holders);
  const bool lacked_runs = std::exchange(lacks_runs_, !keeps_runs);
  if (keeps_runs ? !lacked_runs : !is_newcomer) return;
  for (const NodeId peer : peers)
    if (peer != self) fetch_from(peer, kTriesToList);
}

bool HistoryService::is_fetching(const std::set<NodeId>& peers) const {
  return std::ranges::any_of(asked_, [&](const auto& asked) {
    return peers.contains(asked.first) && loop_.now() < asked.second + kLongestWaitForRecord;
  });
}

void HistoryService::fetch_from(NodeId peer, int tries_left) {
  using Runs = history::ListRuns::Reply;
  const history::ListRuns all{.most = UINT64_MAX};
  if (tries_left == kTriesToList) asked_[peer] = loop_.now();
  net::call(transport_, {peer}, all, {}, [=, this](Result<Runs> theirs) {
    // The newest come first, as the peer may leave at any time.
    if (theirs.ok())
      return fetch_next(peer, std::make_shared<Runs>(theirs->rbegin(), theirs->rend()));
    if (theirs.code() == Code::kUnreachable && tries_left == kTriesToList) asked_.erase(peer);
    if (tries_left > 0) loop_.after(kBetweenTries, [=, this] { fetch_from(peer, tries_left - 1); });
  });
}

// The archive keeps the later of two versions. A record that this peer can't give, another may.
void HistoryService::fetch_next(NodeId peer,
                                const std::shared_ptr<std::vector<history::KeptRun>>& wanted) {
  if (wanted->empty()) return void(asked_.erase(peer));
  asked_[peer] = loop_.now();
  const history::GetRun request{wanted->back().user, wanted->back().summary.id};
  wanted->pop_back();
  net::call(transport_, {peer}, request, {}, [=, this](const Result<history::KeptRun>& run) {
    if (run.ok()) return store(*run, [=, this](const auto&) { fetch_next(peer, wanted); });
    run.code() == Code::kUnreachable ? fetch_from(peer, kTriesToList - 1)
                                     : fetch_next(peer, wanted);
  });
}

void HistoryService::store(const history::KeptRun& run, const Done<>& done) {
  in_turn<Nothing>(
      [this, run] {
        const Status status = archive_.keep(run);
        return status.ok() ? Result<Nothing>(Nothing{}) : status;
      },
      done);
}

template <class Reply>
void HistoryService::in_turn(std::function<Result<Reply>()> work, Done<Reply> done) {
  if (turns_.size() >= kMostTurns) return done(fault(Code::kBusy, "its disk is slow"));
  turns_.emplace_back([this, work = std::move(work), done = std::move(done)] {
    const auto result = std::make_shared<std::optional<Result<Reply>>>();
    loop_.offload([work, result] { result->emplace(work()); },
                  [this, result, done] {
                    turns_.pop_front();
                    if (!turns_.empty()) turns_.front()();
                    done(std::move(**result));
                  });
  });
  if (turns_.size() == 1) turns_.front()();
}

void HistoryService::mark_if_running(history::KeptRun& run) const {
  run.is_running = !run.summary.has_ended && std::ranges::any_of(running_, [&](const auto& entry) {
    return entry.second.second == run.summary.id && entry.second.first == run.user;
  });
}

void HistoryService::notice_stop() {
  const Time now = loop_.now();
  if (now < expected_by_ + kBetweenSignsOfLife / 2) return;
  absence_.resumed = {now};
  const Duration late = now - std::exchange(expected_by_, now);
  absence_.stopped_s = std::chrono::duration<float>(late + kBetweenSignsOfLife / 2).count();
}

void HistoryService::watch_for_stops() {
  notice_stop();
  expected_by_ = loop_.now() + kBetweenSignsOfLife;
  loop_.after(kBetweenSignsOfLife, [this] { watch_for_stops(); });
}

}  // namespace tarn::node
