#include "cli/startup.hpp"

#include <sys/wait.h>

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/os/process.hpp"
#include "cli/survey.hpp"
#include "net/refusal.hpp"

namespace tarn::cli {
namespace {

bool has_older_backups(const Survey& survey) {
  return std::ranges::any_of(survey.groups, [](const GroupSurvey& group) {
    return std::ranges::any_of(group.replicas, [](const auto& replica) {
      return replica.second && !replica.second->older_backups.empty();
    });
  });
}

using namespace std::chrono_literals;

// For how long the wait goes on after the last sign of progress.
constexpr Duration kStartPatience = 30s;
// Leaders that are not yet the preferred ones cost only speed.
constexpr Duration kPatienceForLeaders = 2s;
// A refusal may come from another cluster's node on our port, and then ours is about to say so.
constexpr Duration kPatienceForRefusal = 2s;
// A node may doubt its folder until it has heard from the others.
constexpr Duration kPatienceForFolder = 5s;

// What is still awaited.
struct Outstanding {
  std::size_t count = 0;  // Falls as progress is made.
  Duration patience = kStartPatience;
  Status verdict;  // If patience runs out.
};

class Startup {
 public:
  Startup(const LocalCluster& local, Connection& connection, const std::vector<NodeId>& nodes)
      : local_(local), connection_(connection), nodes_(nodes) {}

  Result<std::size_t> run(Outstanding (Startup::*check)()) {
    const Scheduler& clock = connection_.transport().scheduler();
    std::size_t least = SIZE_MAX;
    Time progressed = clock.now();
    while (true) {
      if (Status started = start_missing(); !started.ok()) return started;
      const Outstanding outstanding = (this->*check)();
      if (outstanding.count < least) progressed = clock.now();
      least = std::min(least, outstanding.count);
      const Duration patience =
          net::is_refusal(outstanding.verdict) ? kPatienceForRefusal : outstanding.patience;
      if (outstanding.count == 0 || clock.now() - progressed > patience) {
        if (net::is_refusal(outstanding.verdict)) return take_back(outstanding.verdict);
        if (!outstanding.verdict.ok()) return outstanding.verdict;
        return started_.size();
      }
      connection_.sleep(10ms + 1ms * nodes_.size());
    }
  }

  Outstanding check_answering() {
    Outstanding outstanding;
    for (const auto& [id, status] : connection_.ask_each(nodes_, node::GetStatus{})) {
      if (status.ok()) continue;
      ++outstanding.count;
      if (!net::is_refusal(outstanding.verdict))
        outstanding.verdict = no_answer(id, status.status());
    }
    return outstanding;
  }

  Outstanding check_serving() {
    const auto state = survey(connection_);
    if (!state.ok()) return {.count = SIZE_MAX, .verdict = state.status()};
    if (std::string rollback = describe_rollback(*state); !rollback.empty())
      return {SIZE_MAX, kPatienceForFolder, {Code::kCorrupt, std::move(rollback)}};
    Outstanding outstanding{.patience = kPatienceForLeaders};
    for (const GroupSurvey& group : state->groups) {
      const std::size_t unready = group.recovering().size() + (group.leader ? 0 : 1) +
                                  std::ranges::count_if(group.silent(), [&](NodeId node) {
                                    return started_.contains(node);
                                  });
      if (unready > 0) outstanding.patience = kStartPatience;
      const bool misplaced =
          started_.contains(group.preferred_leader) && group.leader != group.preferred_leader;
      outstanding.count += unready + (misplaced ? 1 : 0);
    }
    // No program may start before the catalog has put the arrays in doubt.
    if (has_older_backups(*state) && state->known_map.last_loss.version == 0) ++outstanding.count;
    if (auto outage = describe_outage(*state); !outage.empty()) {
      outstanding.verdict = {Code::kNoMajority, std::move(outage)};
      if (std::ranges::any_of(state->groups, &GroupSurvey::awaits_operator))
        return {outstanding.count, kPatienceForFolder, outstanding.verdict};
      if (!stranded_copies(*state).empty() || !older_backups(*state).empty())
        outstanding.patience = kPatienceForFolder;
    }
    for (const auto& [id, status] : state->nodes) {
      // One that is not ours to start may be paused, and the others serve without it.
      if (net::is_refusal(status.status()))
        return {SIZE_MAX, kStartPatience, no_answer(id, status.status())};
      if (status.ok() && !status->store.refusal.ok())
        return {SIZE_MAX, kPatienceForFolder, no_answer(id, status->store.refusal)};
      if (status.ok() || (!started_.contains(id) && local_.process_of(id))) continue;
      if (id > nodes_.back()) continue;  // cluster.toml has yet to list it.
      outstanding = {outstanding.count + 1, kStartPatience, no_answer(id, status.status())};
    }
    return outstanding;
  }

 private:
  Status start_missing() {
    for (const NodeId node : nodes_) {
      if (const auto child = started_.find(node); child != started_.end()) {
        int wait_status = 0;
        if (::waitpid(child->second, &wait_status, WNOHANG) != child->second) continue;
        // A node that exits cleanly has found itself unused, and may be started again.
        if (wait_status != 0) return exited(node, wait_status);
      }
      if (local_.process_of(node)) continue;
      const auto child = local_.start(node);
      if (!child.ok()) return child.status();
      started_[node] = *child;
    }
    return {};
  }

  // After other faults the nodes stay, as they may yet catch up, and `tarn recover` needs them.
  // After a refusal, of this version or of this key, they could only be in the way.
  Status take_back(const Status& refusal) const {
    std::vector<NodeId> nodes;
    nodes.reserve(started_.size());
    for (const auto& [node, process] : started_) nodes.push_back(node);
    const Result<std::size_t> stopped = local_.stop(nodes);
    return stopped.ok()
               ? refusal
               : reworded(refusal, "{}. Also, {}", refusal.message, stopped.status().message);
  }

  Status exited(NodeId node, int wait_status) const {
    const auto tail = os::read_tail(local_.log_file(node), 2000);
    const std::string log(absl::StripAsciiWhitespace(tail.ok() ? *tail : std::string()));
    return fault(Code::kIo, "{} {}. {} ends with:\n  {}", name_of({node}),
                 os::describe_end(wait_status), local_.log_file(node).string(),
                 log.substr(log.rfind('\n') + 1));
  }

  Status no_answer(NodeId node, const Status& cause) const {
    return reworded(cause, "{} is not ready: {}. Its log is {}", name_of({node}), cause.message,
                    local_.log_file(node).string());
  }

  const LocalCluster& local_;
  Connection& connection_;
  const std::vector<NodeId>& nodes_;
  std::map<NodeId, pid_t> started_;
};

}  // namespace

Result<std::size_t> start_until_serving(const LocalCluster& local, Connection& connection,
                                        const std::vector<NodeId>& nodes) {
  return Startup(local, connection, nodes).run(&Startup::check_serving);
}

Result<std::size_t> start_until_answering(const LocalCluster& local, Connection& connection,
                                          const std::vector<NodeId>& nodes) {
  return Startup(local, connection, nodes).run(&Startup::check_answering);
}

}  // namespace tarn::cli
