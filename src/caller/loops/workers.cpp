#include "caller/loops/workers.hpp"

#include <openssl/sha.h>

#include <cerrno>
#include <fstream>
#include <sstream>

#include "net/config/keys.hpp"
#include "node/program_ids.hpp"

#include "process_state/globals/globals.hpp"
#include "worker/protocol/launches.hpp"

namespace tarn::loops {
namespace {

using namespace std::chrono_literals;

constexpr auto kKeepEvery = 500ms;
constexpr std::size_t kAskedForProgress = 16;
// Starting a worker loads its machine before any ping has shown it.
constexpr Duration kGraceToStart = 1s;
// Each trial of a node that could not start a worker may send it the executable.
constexpr Duration kFirstTrialAfter = 500ms;
constexpr Duration kLongestBetweenTrials = 8s;
constexpr Duration kTimeToCheckDisk = 500ms;

ProgramId new_program_id(const std::string& user) {
  std::array<std::uint8_t, sizeof(ProgramId)> bytes{};
  config::fill_random(bytes);
  return node::program_id_of(user, std::bit_cast<std::uint64_t>(bytes));
}

std::vector<NodeId> nodes_in(const std::map<NodeId, std::uint64_t>& running) {
  std::vector<NodeId> nodes;
  nodes.reserve(running.size());
  for (const auto& [node, start] : running) nodes.push_back(node);
  return nodes;
}

bool lacks_executable(const node::StartWorker& message, Code reply) {
  return reply == Code::kNotFound && message.digest && message.executable.empty();
}

}  // namespace

Workers::Workers(Connection& connection, MonitoredCalls& calls, Recovery& recovery,
                 bool own_executable)
    : connection_(connection),
      calls_(calls),
      recovery_(recovery),
      own_executable_(own_executable),
      message_{.program = new_program_id(connection.user()),
               .label = program_invocation_short_name},
      program_(message_.program) {
  connection_.loop().post([this] { keep_alive(); });
}

worker::Outcome Workers::enrol(const std::set<NodeId>& nodes, Incarnations& incarnations) {
  const std::lock_guard starting(starting_);
  std::vector<NodeId> missing;
  {
    const std::lock_guard lock(mutex_);
    if (!cancellation_.ok()) return {.status = cancellation_};
    if (incarnations.starts.empty()) incarnations.program = program_;
    std::ranges::copy_if(nodes, std::back_inserter(missing),
                         [&](NodeId node) { return !running_.contains(node); });
  }
  if (worker::Outcome outcome = are_still(incarnations) ? start(missing) : worker::Outcome{};
      !outcome.status.ok())
    return outcome;
  {
    const std::lock_guard lock(mutex_);
    for (const NodeId node : nodes)
      incarnations.starts.emplace(node, running_.contains(node) ? running_.at(node) : 0);
  }
  return {.status = are_still(incarnations) ? Status{} : loss_of(incarnations)};
}

bool Workers::restart(NodeId node, const Incarnations& set) {
  const std::lock_guard starting(starting_);
  {
    const std::lock_guard lock(mutex_);
    if (set.program != program_ || !cancellation_.ok()) return false;
    if (running_.erase(node) > 0) note_lost_worker(node);
  }
  return start({node}).status.ok();
}

// A loop, a save and the calls that keep workers alive may each find the same loss, and each has
// its own patience. Nodes also fail together.
void Workers::note_loss(NodeId node) {
  if (!lost_.insert(node).second) return;
  const Time now = connection_.loop().now();
  if (now > last_loss_.load() + 2 * kKeepEvery) loss_before_ = last_loss_.exchange(now);
}

void Workers::note_lost_worker(NodeId node) {
  meter_.note_lost_worker();
  note_loss(node);
}

worker::Outcome Workers::start(const std::vector<NodeId>& nodes) {
  worker::Outcome outcome;
  if (nodes.empty() || !(outcome.status = read_executable()).ok()) return outcome;
  if (!(outcome.status = ask_if_cancelled()).ok()) return outcome;
  node::StartWorker message = message_;
  message.demand = meter_.demand();
  for (std::vector<NodeId> asked = nodes; !asked.empty(); message.executable = executable_) {
    std::vector<NodeId> lacking;
    const HoldUpWatch::Work work{std::make_shared<HoldUpWatch::Ledger>(0), id(),
                                 connection_.loop().now(), kGraceToStart};
    const auto overdue = calls_.call_each(
        requests_for(asked, {}, message),
        {asked, [](NodeId, Duration) { return kGraceToStart; }, calls_.patience(), work},
        [&](std::size_t position, const Result<Buffer>& reply) {
          const NodeId node = asked[position];
          if (reply.ok()) {
            const std::lock_guard lock(mutex_);
            running_[node] = ++starts_;
            lost_.erase(node);
            recovery_.nodes()->set_unable(node, false);
          } else if (lacks_executable(message, reply.code())) {
            lacking.push_back(node);
          } else {
            note_fault(reply.status(), node);
            if (reply.status().reason == Reason::kCannotStart) note_failed_start(node);
            outcome.add({.status = reply.status(), .suspect = node});
          }
          return true;
        });
    if (overdue) outcome.add(give_up(*overdue));
    asked = overdue ? std::vector<NodeId>() : std::move(lacking);
  }
  return outcome;
}

void Workers::note_failed_start(NodeId node) {
  const std::lock_guard lock(mutex_);
  recovery_.nodes()->set_unable(node, true);
  trials_[node] = {connection_.loop().now() + kFirstTrialAfter, kFirstTrialAfter};
}

Status Workers::read_executable() {
  if (!own_executable_ || message_.digest) return {};
  std::ostringstream contents;
  if (!(contents << std::ifstream("/proc/self/exe", std::ios::binary).rdbuf()))
    return fault(Code::kIo,
                 "cannot read this program's executable, in order to send it to the nodes. Make it "
                 "readable");
  message_.addresses = globals::describe_addresses();
  executable_ = Buffer::adopt(std::move(contents).str());
  SHA256(reinterpret_cast<const unsigned char*>(executable_.data()), executable_.size(),
         message_.digest.emplace().data());
  return {};
}

bool Workers::are_still(const Incarnations& incarnations) const {
  const std::lock_guard lock(mutex_);
  return incarnations.program == program_ &&
         std::includes(running_.begin(), running_.end(), incarnations.starts.begin(),
                       incarnations.starts.end());
}

bool Workers::were_stopped(const Incarnations& incarnations) const {
  const std::lock_guard lock(mutex_);
  return !incarnations.starts.empty() && incarnations.program != program_;
}

Status Workers::loss_of(const Incarnations& incarnations) const {
  return {Code::kBusy, "a worker has ended",
          were_stopped(incarnations) ? Reason::kWorkersReplaced : Reason::kNone};
}

ProgramId Workers::id() const {
  const std::lock_guard lock(mutex_);
  return program_;
}

void Workers::note_fault(const Status& status, NodeId node) {
  const std::lock_guard lock(mutex_);
  note_if_cancelled(status);
  // Workers often end together, so all are started again. That does nothing to one that lives.
  if (status.code == Code::kNoWorker) {
    running_.clear();
    note_lost_worker(node);
  }
  if (status.code != Code::kUnreachable) return;
  note_loss(node);
  recovery_.nodes()->note_failed_call(node, connection_.loop().now());
}

// A node that was away at the time doesn't know, but one in any majority of the catalog's does.
Status Workers::ask_if_cancelled() {
  std::unique_lock lock(mutex_);
  if (starts_ == 0) return {};  // Nobody has seen it yet.
  const node::CheckCancelled question{message_.program};
  lock.unlock();
  const std::vector<NodeId> nodes = connection_.map()->catalog;
  const auto refusal = std::make_shared<Status>();  // Of its key.
  const Result<bool> have_most_answered = connection_.ask<bool>([&](store::Client&,
                                                                    Done<bool> done) {
    struct Awaited {
      std::size_t replies;
      std::size_t answers;
    };
    connection_.transport().call_each(
        requests_for(nodes, {}, question), {},
        [this, refusal,
         left = std::make_shared<Awaited>(Awaited{nodes.size(), nodes.size() / 2 + 1}),
         done = std::move(done)](std::size_t, const Result<Buffer>& reply) {
          const std::lock_guard relock(mutex_);
          note_if_cancelled(reply.status());
          if (reply.code() == Code::kDenied) *refusal = reply.status();
          if (left->answers > 0 && ((reply.ok() && --left->answers == 0) || --left->replies == 0))
            done(left->answers == 0);
        });
  });
  lock.lock();
  awaits_catalog_ = have_most_answered.ok() && !*have_most_answered;
  if (!cancellation_.ok() || !awaits_catalog_) return cancellation_;
  if (!refusal->ok()) return *refusal;
  return fault(Code::kBusy,
               "most of the catalog's nodes must answer before workers start, as the program may "
               "have been cancelled");
}

Status Workers::check_cancelled() {
  std::unique_lock lock(mutex_);
  if (!cancellation_.ok() || !running_.empty()) return cancellation_;
  lock.unlock();
  return check_cancelled_now();
}

Status Workers::check_cancelled_now() {
  const Status answer = ask_if_cancelled();
  return answer.reason == Reason::kCancelled ? answer : Status{};
}

void Workers::note_if_cancelled(const Status& status) {
  if (status.reason == Reason::kCancelled)
    cancellation_ = {Code::kDenied, status.message, status.reason};
}

worker::Outcome Workers::give_up(const MonitoredCalls::Overdue& overdue) {
  const NodeId node = overdue.node;
  {
    const std::lock_guard lock(mutex_);
    note_loss(node);
  }
  if (overdue.held_up_for) {
    recovery_.nodes()->note_hold_up(node, *overdue.held_up_for, connection_.loop().now());
    return {.status = fault(
                Code::kUnreachable, "node {} is slow, and has held up all the others for {:.1f} s",
                number(node), std::chrono::duration<double>(*overdue.held_up_for).count()),
            .suspect = node};
  }
  std::vector<NodeId> silent = calls_.silent_mates_of(node);
  silent.push_back(node);
  for (const NodeId lost : silent) recovery_.nodes()->note_silence(lost, connection_.loop().now());
  return {.status = fault(Code::kUnreachable, "node {} has fallen silent", number(node)),
          .suspect = node};
}

// A worker that doesn't answer is left for the next launch to judge.
void Workers::avoid_full_disks() {
  if (!has_spilled_.exchange(false)) return;
  std::unique_lock lock(mutex_);
  std::vector<NodeId> nodes = nodes_in(running_);
  const std::vector<NodeId> silent = recovery_.nodes()->to_probe(Time::max());
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::binary_search(silent, node); });
  std::vector<net::Request> requests = requests_for(nodes, program_, worker::IsDiskFull{});
  lock.unlock();
  if (nodes.empty()) return;
  std::set<NodeId> full;
  std::size_t unanswered = nodes.size();
  std::ignore = connection_.ask([&](store::Client&, Done<> done) {
    connection_.transport().call_each(
        std::move(requests), {.timeout = kTimeToCheckDisk},
        [&, done = std::move(done)](std::size_t position, Result<Buffer> reply) {
          const auto is_full = net::parse<bool>(std::move(reply));
          if (is_full.ok() && *is_full) full.insert(nodes[position]);
          if (--unanswered == 0) done(Nothing{});
        });
  });
  recovery_.nodes()->note_full_disks(full, connection_.loop().now());
}

void Workers::stop() {
  const std::lock_guard starting(starting_);
  const std::lock_guard lock(mutex_);
  for (const auto& [node, start] : std::exchange(running_, {})) idle_.insert(node);
  connection_.tell_each(requests_for(std::exchange(idle_, {}), {}, node::StopWorker{program_}));
  program_ = node::address_of_set(connection_.user(), message_.program, ++message_.set);
}

void Workers::set_activity(node::Activity activity) {
  const std::lock_guard lock(mutex_);
  activity_ = std::move(activity);
}

void Workers::ask_progress(std::function<void(std::optional<double>)> done) {
  std::unique_lock lock(mutex_);
  std::vector<NodeId> nodes = nodes_in(running_);
  nodes.resize(std::min(nodes.size(), kAskedForProgress));
  std::vector<net::Request> requests = requests_for(nodes, program_, worker::GetProgress{});
  lock.unlock();
  if (nodes.empty()) return done(std::nullopt);
  const auto replies = std::make_shared<std::pair<std::size_t, std::optional<double>>>();
  connection_.transport().call_each(
      std::move(requests), {},
      [replies, asked = nodes.size(), done = std::move(done)](std::size_t, Result<Buffer> bytes) {
        auto& [count, least] = *replies;
        const auto reply = net::parse<worker::GetProgress::Reply>(std::move(bytes));
        if (const auto part = reply.ok() ? *reply : std::nullopt)
          least = std::min(least.value_or(1), *part);
        if (++count == asked) done(least);
      });
}

void Workers::keep_alive() {
  connection_.loop().after(kKeepEvery, [this] { keep_alive(); });
  const std::lock_guard lock(mutex_);
  probe_suspects();
  probe_full_disks();
  const std::vector<NodeId> useless = recovery_.nodes()->useless();
  for (const NodeId node : useless)
    if (!running_.contains(node)) set_useless(node, false);
  if (running_.empty()) return;
  probe_unable();
  const std::vector<NodeId> nodes = nodes_in(running_);
  const node::Demand demand = meter_.demand();
  if (demand.load == node::Load::kIdle) {
    idle_.insert(nodes.begin(), nodes.end());
    running_.clear();
  }
  connection_.transport().call_each(
      requests_for(nodes, {}, node::KeepWorker{program_, activity_, demand}), {},
      [this, nodes, asked_at = starts_](std::size_t position, const Result<Buffer>& reply) {
        const std::lock_guard relock(mutex_);
        const auto found = running_.find(nodes[position]);
        note_if_cancelled(reply.status());
        const bool gone = reply.code() == Code::kNoWorker || reply.code() == Code::kDenied;
        if (gone && found != running_.end() && found->second <= asked_at) {
          running_.erase(found);
          note_lost_worker(nodes[position]);
        }
        const auto kept = net::parse<node::KeepWorker::Reply>(reply);
        if (!kept.ok()) return;
        lost_.erase(nodes[position]);
        hear(nodes[position], *kept);
      });
}

void Workers::hear(NodeId node, const node::KeepWorker::Reply& reply) {
  if (reply.is_paused) recovery_.nodes()->note_pause(node);
  set_useless(node, !reply.is_of_use);
  if (!reply.standing.hindrance.empty())
    calls_.relax_until(connection_.loop().now() + 2 * kKeepEvery);
  if (const std::string line = meter_.hear(reply.standing); !line.empty()) print_unlocked(line);
}

void Workers::set_useless(NodeId node, bool useless) {
  if (recovery_.nodes()->set_useless(node, useless)) calls_.set_useless(node, useless);
}

// Finding out by a launch would stall that launch for the whole of its patience.
void Workers::probe_suspects() {
  const std::vector<NodeId> suspects = recovery_.nodes()->to_probe(connection_.loop().now());
  for (const NodeId node : suspects) {
    // No workspace has number 0. Any reply will do, even that there is no such worker.
    net::call(connection_.transport(), {node, program_}, worker::CloseWorkspace{},
              {.timeout = 2 * kKeepEvery}, [this, node](const Result<Nothing>& reply) {
                if (reply.ok()) return recovery_.nodes()->note_false_alarm(node);
                if (reply.code() != Code::kUnreachable) recovery_.nodes()->note_answer(node);
              });
  }
}

// No loop waits for these trials. A worker that no launch then claims is ended by its node.
void Workers::probe_unable() {
  const std::vector<NodeId> nodes = recovery_.nodes()->unable();
  for (const NodeId node : nodes) {
    if (connection_.loop().now() < trials_[node].due) continue;
    trials_[node].due = Time::max();
    node::StartWorker message = message_;
    message.demand = meter_.demand();
    try_to_start(node, message);
  }
}

void Workers::try_to_start(NodeId node, node::StartWorker message) {
  net::call(connection_.transport(), {node}, message, {.patience = calls_.patience()},
            [this, node, message](const Result<Nothing>& reply) mutable {
              const std::lock_guard lock(mutex_);
              if (lacks_executable(message, reply.code())) {
                message.executable = executable_;
                return try_to_start(node, std::move(message));
              }
              Trial& next = trials_[node];
              next.pause = std::min(2 * next.pause, kLongestBetweenTrials);
              next.due = connection_.loop().now() + next.pause;
              if (reply.ok()) recovery_.nodes()->set_unable(node, false);
            });
}

// Otherwise disks that fill in turn would leave a step ever fewer nodes. What a worker said of its
// disk ends with the worker.
void Workers::probe_full_disks() {
  const std::vector<NodeId> nodes = recovery_.nodes()->with_full_disks(connection_.loop().now());
  for (const NodeId node : nodes) {
    net::call(connection_.transport(), {node, program_}, worker::IsDiskFull{},
              {.timeout = kTimeToCheckDisk}, [this, node](const Result<bool>& is_full) {
                if (is_full.ok() ? !*is_full : is_full.code() == Code::kNoWorker)
                  recovery_.nodes()->note_room(node);
              });
  }
}

}  // namespace tarn::loops
