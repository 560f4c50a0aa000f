#include "faults/lasting_faults.hpp"

#include <csignal>

#include "node/folder.hpp"
#include "support/scratch.hpp"

namespace tarn::faults {
namespace {

using Json = nlohmann::json;

constexpr double kSlowBytesPerSecond = 8e6;

int victim_in(const Rig& rig, int turn) {
  const int leader = rig.await_health().at("groups").at(0).at("leader");
  return (leader + turn) % rig.size();
}

const Json& node_in(const Json& status, int node) { return status.at("nodes").at(node); }

// A caller or node that is ending may have ended its worker.
void signal_workers(const std::vector<pid_t>& workers, int signal) {
  for (const pid_t worker : workers) ::kill(worker, signal);
}

std::function<bool()> metrics_have(int node, const std::string& start_of_line) {
  return [=] { return Rig::metrics(node).find('\n' + start_of_line) != std::string::npos; };
}

Inflicted cut_from_peers(Rig& rig, int turn) {
  const int node = victim_in(rig, turn);
  rig.proxy().set_cut([victim = Party::node(node)](Party from, Party to) {
    return from.is_node() && to.is_node() && (from == victim || to == victim);
  });
  return {[&rig] { rig.proxy().set_cut(nullptr); },
          [node](const Json& status) { return node_in(status, node).at("state") == "cut off"; },
          metrics_have(node, "tarn_cut_off 1\n")};
}

Inflicted cut_link(Rig& rig, int turn, bool both_ways) {
  const int one = victim_in(rig, turn / 2);
  const int other = (one + 1 + turn % 2) % rig.size();
  rig.proxy().set_cut([=, a = Party::node(one), b = Party::node(other)](Party from, Party to) {
    return (from == a && to == b) || (both_ways && from == b && to == a);
  });
  return {[&rig] { rig.proxy().set_cut(nullptr); },
          [one, other](const Json& status) {
            return std::ranges::any_of(node_in(status, one).value("unreachable", Json::array()),
                                       [&](const Json& peer) { return peer.at("node") == other; });
          },
          metrics_have(one, fmt::format(R"(tarn_peer_unreachable{{peer="{}",through=")", other))};
}

Inflicted pause_workers(Rig& rig, int turn) {
  const int node = victim_in(rig, turn);
  std::vector<pid_t> workers;
  testing::eventually([&] {
    workers = rig.workers(node);
    return workers.size() >= rig.working_callers().size();
  });
  signal_workers(workers, SIGSTOP);
  return {[workers] { signal_workers(workers, SIGCONT); },
          [node](const Json& status) {
            return std::ranges::any_of(
                node_in(status, node).value("workers", Json::array()),
                [](const Json& worker) { return worker.value("stalled", false); });
          }};
}

// A machine that loses power closes no connection, so its processes are stopped and not killed.
Inflicted lose_machine(Rig& rig, int turn) {
  const std::vector<int> nodes =
      rig.machine_mates(victim_in(rig, turn * static_cast<int>(rig.machine_mates(0).size())));
  for (const int node : nodes) rig.signal_node(node, SIGSTOP);
  for (const int node : nodes) signal_workers(rig.workers(node), SIGSTOP);
  return {[&rig, nodes] {
            for (const int node : nodes) rig.kill_node(node);
            for (const int node : nodes) rig.start_node(node);
          },
          [nodes](const Json& status) {
            return std::ranges::all_of(
                nodes, [&](int node) { return node_in(status, node).at("state") == "down"; });
          }};
}

bool is_set_aside(const Json& node) {
  return node.contains("slow") && node.at("slow").at("set_aside") && node.value("leads", 1) == 0;
}

Inflicted slow_link(Rig& rig, int turn) {
  const int node = victim_in(rig, turn);
  rig.proxy().set_rate(Party::node(node), kSlowBytesPerSecond);
  return {[&rig] { rig.proxy().set_rate({}, 0); },
          [node](const Json& status) { return is_set_aside(node_in(status, node)); }};
}

// The two share groups, which then need the slow one.
Inflicted slow_link_and_lost_neighbour(Rig& rig, int turn) {
  const int neighbour = victim_in(rig, turn + 1);
  const Inflicted slow = slow_link(rig, turn);
  rig.await_status("set a slow node aside", slow.is_shown);
  rig.kill_node(neighbour);
  return {[&rig, slow, neighbour] {
            slow.lift();
            rig.start_node(neighbour);
          },
          [neighbour](const Json& status) {
            return status.at("serving") && node_in(status, neighbour).at("state") == "down";
          }};
}

// The node goes on answering, but has to start its workers again, and can't.
Inflicted without_workers(Rig& rig, int node, std::function<void()> lift) {
  signal_workers(rig.workers(node), SIGKILL);
  return {std::move(lift),
          [node](const Json& status) { return node_in(status, node).contains("worker_trouble"); }};
}

Inflicted make_folder_read_only(Rig& rig, int turn) {
  using std::filesystem::perms, std::filesystem::perm_options;
  const int node = victim_in(rig, turn);
  const std::filesystem::path folder = rig.node_folder(node) / node::kWorkersFolder;
  permissions(folder, perms::owner_write, perm_options::remove);
  return without_workers(rig, node,
                         [=] { permissions(folder, perms::owner_write, perm_options::add); });
}

Inflicted use_up(Rig& rig, int turn, const char* resource) {
  const int node = victim_in(rig, turn);
  const std::string usual = rig.set_limit(node, resource, "0");
  return without_workers(rig, node, [=, &rig] { rig.set_limit(node, resource, usual); });
}

Inflicted lose_installation(Rig& rig, int turn) {
  const int node = victim_in(rig, turn);
  const std::filesystem::path place = rig.installation(node);
  const std::filesystem::path away = std::filesystem::path(place) += "-lost";
  rename(place, away);
  return without_workers(rig, node, [=] { rename(away, place); });
}

constexpr std::array<LastingFault, 10> kFaults{{
    {"CutFromPeers", 5, 1, cut_from_peers},
    {"CutLink", 5, 1, [](Rig& rig, int turn) { return cut_link(rig, turn, true); }},
    {"CutLinkOneWay", 5, 1, [](Rig& rig, int turn) { return cut_link(rig, turn, false); }},
    {"PausedWorkers", 5, 1, pause_workers},
    {"LostMachine", 40, 5, lose_machine},
    {"SlowLink", 5, 5, slow_link},
    {"SlowAndLost", 5, 5, slow_link_and_lost_neighbour},
    {"ReadOnlyFolder", 3, 1, make_folder_read_only, true},
    {"NoDescriptors", 3, 1, [](Rig& rig, int turn) { return use_up(rig, turn, "nofile"); }},
    {"LostInstallation", 3, 1, lose_installation, true},
}};

}  // namespace

std::span<const LastingFault> lasting_faults() { return kFaults; }

void start_mixed_load(Rig& rig) {
  rig.start_caller("probe");
  rig.start_caller("mix", "adaptive");
  rig.start_caller("mix", "fetch");
  rig.start_caller("model", "ship");
}

}  // namespace tarn::faults
