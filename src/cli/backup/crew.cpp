#include "cli/backup/crew.hpp"

#include <list>

#include "base/wait_setting.hpp"
#include "cli/backup/progress.hpp"
#include "node/admin_protocol.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/map_cache.hpp"

namespace tarn::cli {

// Keeps the nodes busy until all orders are done, and gives those that fail or stall to other
// nodes.
class Crew::Dispatch {
 public:
  Dispatch(Crew& crew, const std::vector<std::optional<GroupId>>& groups, const Encode& encode,
           const std::string& label)
      : crew_(crew), encode_(encode), replies_(groups.size()), report_(label, now()) {
    for (std::size_t k = 0; k < groups.size(); ++k) {
      waiting_.push_back({k, groups[k]});
      unanswered_.insert(k);
    }
  }

  void start(Done<std::vector<Buffer>> done) {
    done_ = std::move(done);
    hand_out();
    watch_later();
  }

 private:
  static constexpr int kOrdersPerNode = 2;
  static constexpr Duration kShunnedFor = std::chrono::seconds(1);
  // One node's mount may be broken or hang, so this many must fail before the folder is blamed.
  static constexpr std::size_t kWitnesses = 3;
  static constexpr int kWatchesInStall = 30;
  static constexpr Duration kSuspectAfterStall = std::chrono::minutes(10);
  static constexpr int kFewestTries = 4;

  struct Errand {
    std::size_t position = 0;
    std::optional<GroupId> group;
    std::multiset<NodeId> failed_on;
    Time first_failed{};
    NodeId node{};
    backup::Progress progress;
    int idle_watches = 0;
    std::set<NodeId> folder_failed_on;
  };
  struct Hand {
    int orders = 0;
    Time shunned_until{};
  };

  Time now() { return crew_.loop().now(); }

  // Those that have failed it least: the group's replicas, or else all members.
  std::vector<NodeId> candidates_for(const Errand& errand) {
    const catalog::ClusterMap& map = crew_.store().map();
    std::vector<NodeId> nodes;
    if (errand.group) {
      nodes = catalog::holders_of(map, *errand.group);
    } else {
      for (const catalog::Member& member : map.members) nodes.push_back(member.id);
    }
    const auto has_tried = [&](NodeId node) { return errand.folder_failed_on.contains(node); };
    if (!std::ranges::all_of(nodes, has_tried)) std::erase_if(nodes, has_tried);
    const auto failures_of = [&](NodeId node) {
      return errand.failed_on.count(node) + (now() < crew_.suspect_until_[node] ? 1 : 0);
    };
    std::size_t least = SIZE_MAX;
    for (const NodeId node : nodes) least = std::min(least, failures_of(node));
    std::erase_if(nodes, [&](NodeId node) { return failures_of(node) > least; });
    return nodes;
  }

  bool is_last_witness(const Errand& errand) {
    return errand.folder_failed_on.size() + 1 >=
           std::min(kWitnesses, crew_.store().map().members.size());
  }

  bool is_free(NodeId node) {
    return hands_[node].orders < kOrdersPerNode && now() >= hands_[node].shunned_until;
  }

  // Groups' first replicas are spread evenly, so every group is offered to its first before any is
  // to another.
  void hand_out() {
    if (unanswered_.empty()) return end(std::move(replies_));
    const auto& members = crew_.store().map().members;
    const auto has_room = [this](const catalog::Member& member) { return is_free(member.id); };
    for (const bool only_first : {true, false}) {
      for (auto next = waiting_.begin();
           next != waiting_.end() && std::ranges::any_of(members, has_room);) {
        const auto errand = next++;
        std::vector<NodeId> nodes = candidates_for(*errand);
        if (only_first && errand->group && !nodes.empty()) nodes.resize(1);
        std::erase_if(nodes, [this](NodeId node) { return !is_free(node); });
        if (nodes.empty()) continue;
        errand->node =
            std::ranges::min(nodes, {}, [&](NodeId node) { return hands_[node].orders; });
        send(std::move(*errand));
        waiting_.erase(errand);
      }
    }
  }

  void send(Errand errand) {
    const std::uint64_t ticket = crew_.loop().random();
    ++hands_[errand.node].orders;
    crew_.send(
        errand.node, ticket, encode_(errand.position),
        lifetime_.guard([this, ticket](const Result<Buffer>& reply) { hear(ticket, reply); }),
        is_last_witness(errand));
    running_.emplace(ticket, std::move(errand));
  }

  void hear(std::uint64_t ticket, const Result<Buffer>& reply) {
    if (!done_) return;
    Errand errand = std::move(running_.extract(ticket).mapped());
    --hands_[errand.node].orders;
    if (!unanswered_.contains(errand.position)) return hand_out();
    if (reply.ok()) {
      replies_[errand.position] = *reply;
      unanswered_.erase(errand.position);
      return hand_out();
    }
    if (errand.failed_on.empty()) errand.first_failed = now();
    errand.failed_on.insert(errand.node);
    const Code code = reply.code();
    const bool may_pass = code == Code::kUnreachable || code == Code::kNoMajority ||
                          code == Code::kBusy || (code == Code::kIo && !is_last_witness(errand));
    if (!may_pass ||
        (errand.failed_on.size() >= kFewestTries && now() - errand.first_failed > crew_.patience()))
      return end(fault(code, "node {}: {}", number(errand.node), reply.status().message));
    // A witness that is down is not waited for.
    if (code == Code::kIo || !errand.folder_failed_on.empty())
      errand.folder_failed_on.insert(errand.node);
    hands_[errand.node].shunned_until = now() + kShunnedFor;
    crew_.suspect_until_[errand.node] = now() + kSuspectFor;
    crew_.store().refresh_map_in_background();
    offer_again(std::move(errand));
    hand_out();
  }

  void offer_again(Errand errand) {
    errand.progress = {};
    errand.idle_watches = 0;
    waiting_.push_front(std::move(errand));
  }

  // It may only be slow, so it goes on, and the first reply counts.
  void note_stall(Errand twin) {
    crew_.suspect_until_[twin.node] = now() + kSuspectAfterStall;
    if (is_last_witness(twin)) return;
    twin.folder_failed_on.insert(twin.node);
    offer_again(std::move(twin));
  }

  void watch_later() {
    crew_.loop().after(backup::Watch::kInterval, lifetime_.guard([this] {
      if (!done_) return;
      hand_out();
      watch();
      watch_later();
    }));
  }

  void watch() {
    backup::Progress all{static_cast<double>(replies_.size() - unanswered_.size())};
    std::map<NodeId, backup::Watch> watches;
    for (auto& [ticket, errand] : running_) {
      if (!unanswered_.contains(errand.position)) continue;
      if (++errand.idle_watches == kWatchesInStall) note_stall(errand);
      watches[errand.node].tickets.insert(ticket);
      all.fraction += errand.progress.fraction;
      all.gives_way |= errand.progress.gives_way;
    }
    all.fraction /= static_cast<double>(replies_.size());
    report_.show(all, now());
    for (const auto& [node, message] : watches) {
      net::call(
          crew_.transport(), {node}, message, {},
          lifetime_.guard([this](const Result<backup::Watch::Reply>& reply) {
            if (!reply.ok()) return;
            for (const auto& [ticket, progress] : *reply) {
              if (!running_.contains(ticket)) continue;
              Errand& errand = running_.at(ticket);
              if (progress.steps != errand.progress.steps && errand.idle_watches < kWatchesInStall)
                errand.idle_watches = 0;
              errand.progress = progress;
            }
          }));
    }
  }

  void end(Result<std::vector<Buffer>> outcome) {
    std::exchange(done_, nullptr)(std::move(outcome));
  }

  Crew& crew_;
  const Encode& encode_;
  std::set<std::size_t> unanswered_;
  std::list<Errand> waiting_;
  std::map<std::uint64_t, Errand> running_;  // By ticket.
  std::map<NodeId, Hand> hands_;
  std::vector<Buffer> replies_;
  ProgressReport report_;
  Done<std::vector<Buffer>> done_;
  Lifetime lifetime_;
};

Result<std::unique_ptr<Crew>> Crew::open(const os::Path& cluster_file, const os::Path& folder) {
  if (folder.empty()) return fault(Code::kInvalid, "name the folder of the backups");
  Duration wait = store::ClientOptions().deadline;
  if (const char* text = std::getenv("TARN_WAIT"); text != nullptr && *text != '\0') {
    const auto seconds = parse_wait_setting(text);
    if (!seconds.ok()) return seconds.status();
    wait = *seconds;
  }
  auto store = StoreConnection::open(cluster_file, wait);
  if (!store.ok()) return store.status();
  if (!(*store)->connection().user().empty())
    return fault(Code::kDenied, "only the operator's key can back up and restore");
  auto crew = std::make_unique<Crew>(std::move(*store), os::absolute(folder), wait);
  crew->watch_nodes();
  return crew;
}

// Orders would otherwise wait for each in turn.
void Crew::suspect_unfit_nodes(const Task& then) {
  const std::vector<catalog::Member> members = store_->map().members;
  const auto one_done = catalog::gather(members.size(), [then](const Status&) { then(); });
  for (const catalog::Member& member : members) {
    const auto judge = [this, node = member.id, one_done](const Result<node::NodeStatus>& status) {
      if (!status.ok() || status->cut_off || !status->store.log_health.ok() ||
          status->health.is_set_aside(node))
        suspect_until_[node] = std::max(suspect_until_[node], loop().now() + kSuspectFor);
      one_done({});
    };
    net::call(transport(), {member.id}, node::GetStatus{},
              {.patience = kPatienceWithNode, .timeout = kPatienceWithNode},
              lifetime_.guard(judge));
  }
}

void Crew::watch_nodes() {
  std::ignore = store_->connection().await<Nothing>(
      [this](const Done<>& done) { suspect_unfit_nodes([done] { done(Nothing{}); }); });
  repeat(kSuspectFor * 2 / 3, [this] { suspect_unfit_nodes([] {}); });
}

void Crew::send(NodeId node, std::uint64_t ticket, Buffer order, Done<Buffer> done,
                bool blames_files) {
  const backup::Run run{
      ticket, store_->map().groups.size(), folder_, identity_, blames_files, std::move(order)};
  net::call(transport(), {node}, run, {.patience = kPatienceWithNode}, std::move(done));
}

void Crew::repeat(Duration interval, const Task& task) {
  loop().after(interval, [this, interval, task] {
    task();
    repeat(interval, task);
  });
}

Result<std::vector<Buffer>> Crew::dispatch(const std::vector<std::optional<GroupId>>& groups,
                                           const Encode& encode, const std::string& label) {
  Dispatch dispatch(*this, groups, encode, label);
  return store_->connection().await<std::vector<Buffer>>(
      [&](auto done) { dispatch.start(std::move(done)); });
}

}  // namespace tarn::cli
