#include "cli/missing_blocks.hpp"

#include <algorithm>
#include <set>

#include "cli/store_connection.hpp"
#include "cli/survey.hpp"
#include "store/blocks/router.hpp"
#include "store/blocks/salvage.hpp"
#include "store/catalog/directory.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/protocol.hpp"

namespace tarn::cli {
namespace {

using namespace std::chrono_literals;

// For how long a wait goes on after the last sign of progress.
constexpr Duration kPatience = 30s;
constexpr Duration kBetweenReports = 1s;

struct Backlog {
  std::vector<NodeId> nodes;   // Those that are not complete.
  std::vector<NodeId> silent;  // Those among them that don't answer.
  std::vector<NodeId> rivals;  // As in Survey.
  std::uint64_t missing = 0;
  std::uint64_t copied = 0;
  std::uint64_t unchecked = 0;
};

// A node that doesn't answer may have been emptied just before.
Backlog backlog_of(const Survey& survey) {
  Backlog backlog{.rivals = survey.rivals};
  for (const auto& [id, status] : survey.nodes) {
    if (!status.ok()) {
      backlog.nodes.push_back(id);
      backlog.silent.push_back(id);
    }
    if (!status.ok() || status->store.incomplete.empty()) continue;
    backlog.nodes.push_back(id);
    backlog.missing += status->store.blobs.total_missing();
    backlog.copied += status->store.blobs.blobs_copied_in;
    backlog.unchecked += status->store.blobs.blobs_unchecked;
  }
  return backlog;
}

Status explain_standstill(const Backlog& backlog) {
  if (backlog.nodes.empty()) {
    return fault(
        Code::kBusy,
        "programs may still reach {}, which the cluster has forgotten, as after a restore. "
        "Stop each such node, and delete its folder",
        name_of(backlog.rivals));
  }
  if (!backlog.silent.empty()) {
    return fault(Code::kUnreachable,
                 "{} stopped answering, and blocks may still have to be copied there. Take no disk "
                 "away, and run `tarn up` again",
                 name_of(backlog.silent));
  }
  if (backlog.missing == 0) {
    return fault(Code::kBusy, "{} did not catch up. See `tarn status`, and take no disk away",
                 name_of(backlog.nodes));
  }
  return fault(Code::kBusy,
               "the nodes are running, but {} can't copy {} blocks, so take no disk away. Either a "
               "disk is full, or a node that has them is down, or they are lost: see `tarn status` "
               "and `tarn recover --help`",
               name_of(backlog.nodes), backlog.missing);
}

Status salvage_group(Connection& connection, blocks::Router& router, GroupId group,
                     std::map<ArrayId, blocks::Loss>& losses) {
  const Scheduler& clock = connection.transport().scheduler();
  const Time deadline = clock.now() + kPatience;
  while (true) {
    const auto reply = connection.await<blocks::Salvage::Reply>(
        [&](auto done) { router.call(blocks::Salvage{group}, done); });
    if (!reply.ok()) return reply.status();
    const Code code = reply->hindrance.code;
    const bool again = (code == Code::kBusy || code == Code::kNotLeader) && clock.now() < deadline;
    for (const auto& [array, loss] : reply->arrays) {
      losses[array].went_back += loss.went_back;
      losses[array].zeroed += loss.zeroed;
      if (!again) losses[array].unreadable += loss.unreadable;
    }
    if (!again) return reply->hindrance;
    connection.sleep(100ms);
  }
}

// A catalog that has gone back may name coordinates that were replaced and dropped since.
Status check_coordinates(StoreConnection& store) {
  const auto arrays =
      store.ask<std::vector<catalog::ArrayInfo>>(&store::Client::list, std::string());
  if (!arrays.ok()) return arrays.status();
  std::set<std::string_view> names;
  for (const catalog::ArrayInfo& array : *arrays) names.insert(array.name);
  Status outcome;
  for (const catalog::ArrayInfo& array : *arrays) {
    const std::string_view reference = catalog::reference_in(array.attributes);
    if (!catalog::is_coordinates(reference) || names.contains(reference)) continue;
    fmt::print("{}: its coordinates are lost.\n", array.name);
    outcome = fault(Code::kCorrupt,
                    "some arrays have lost their coordinates. Import them again, or run "
                    "`tarn set NAME --unset {}` to go on without",
                    catalog::kCoordinatesKey);
  }
  return outcome;
}

}  // namespace

Status await_blocks(const os::Path& cluster_file) {
  const auto connection = Connection::open(cluster_file);
  if (!connection.ok()) return connection.status();
  const Scheduler& clock = (*connection)->transport().scheduler();
  const std::vector<config::Node> listed = (*connection)->cluster().nodes;
  Backlog last;
  const Time began = clock.now();
  Time progressed = began;
  Time reported = clock.now() - kBetweenReports;
  while (true) {
    const auto state = survey(**connection);
    if (!state.ok()) return state.status();
    const Backlog backlog = backlog_of(*state);
    if (backlog.nodes.empty() && backlog.rivals.empty()) return {};
    if (!backlog.rivals.empty()) (*connection)->set_nodes(listed);  // A survey keeps only members.
    if (backlog.copied != last.copied || backlog.unchecked != last.unchecked ||
        backlog.nodes != last.nodes)
      progressed = clock.now();
    if (clock.now() - progressed > kPatience) return explain_standstill(backlog);
    if (backlog.missing > 0 && clock.now() - reported >= kBetweenReports) {
      fmt::print(stderr, "Blocks left to copy to {}: {}\n", name_of(backlog.nodes),
                 backlog.missing);
      reported = clock.now();
    } else if (backlog.unchecked > 0 &&
               clock.now() - std::max(reported, began) >= kBetweenReports) {
      fmt::print(stderr, "Blocks left to check on {}: {}\n", name_of(backlog.nodes),
                 backlog.unchecked);
      reported = clock.now();
    }
    last = backlog;
    (*connection)->sleep(50ms + 1ms * state->nodes.size());
  }
}

Status salvage_blocks(const os::Path& cluster_file) {
  const auto store = StoreConnection::open(cluster_file);
  if (!store.ok()) return store.status();
  // An array that is not listed, such as one that is being imported, goes by its number.
  const auto arrays =
      (*store)->ask<std::vector<catalog::ArrayInfo>>(&store::Client::list, std::string());
  std::map<ArrayId, std::string> names;
  if (arrays.ok()) {
    for (const catalog::ArrayInfo& array : *arrays) names[array.id] = array.name;
  }

  const catalog::ClusterMap map = (*store)->map();
  Connection& connection = (*store)->connection();
  blocks::Router router(
      connection.transport(), [&map](GroupId group) { return catalog::holders_of(map, group); },
      kPatience);
  std::map<ArrayId, blocks::Loss> losses;
  Status outcome;
  for (std::uint32_t group = 0; group < map.groups.size(); ++group) {
    const Status status = salvage_group(connection, router, GroupId{group}, losses);
    if (outcome.ok() && !status.ok())
      outcome = fault(status.code, "group {} may still lack blocks: {}", group, status.message);
  }
  const auto stocked =
      connection.await<Nothing>([&](auto done) { router.call(catalog::TakeStock{}, done); });
  if (outcome.ok() && !stocked.ok()) {
    outcome = fault(stocked.code(), "forgotten blocks may still take up space: {}",
                    stocked.status().message);
  }
  for (const auto& [array, loss] : losses) {
    const std::string name =
        names.contains(array) ? names[array] : fmt::format("Array {}", number(array));
    if (const std::uint64_t older = loss.went_back - loss.zeroed; older > 0)
      fmt::print("{}: {} blocks went back to an earlier version.\n", name, older);
    if (loss.zeroed > 0)
      fmt::print("{}: {} blocks went back to zeros, as before they were written.\n", name,
                 loss.zeroed);
    if (loss.unreadable == 0) continue;
    fmt::print("{}: {} blocks are lost, with no earlier version.\n", name, loss.unreadable);
    if (outcome.ok())
      outcome =
          fault(Code::kCorrupt, "some blocks can't be read. Overwrite or remove their arrays");
  }
  if (std::ranges::any_of(losses, [](const auto& item) { return item.second.went_back > 0; }))
    fmt::print("Elements that were written or added to after a block's lost write are kept.\n");
  if (!stocked.ok()) return outcome;
  const Status coordinates = check_coordinates(**store);
  return outcome.ok() ? coordinates : outcome;
}

}  // namespace tarn::cli
