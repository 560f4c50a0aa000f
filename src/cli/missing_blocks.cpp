#include "cli/missing_blocks.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "cli/store_connection.hpp"
#include "cli/survey.hpp"
#include "store/blocks/lost_blocks.hpp"
#include "store/blocks/router.hpp"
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

template <class Message>
Result<typename Message::Reply> ask_while_busy(Connection& connection, blocks::Router& router,
                                               const Message& message) {
  const Scheduler& clock = connection.transport().scheduler();
  for (const Time deadline = clock.now() + kPatience;; connection.sleep(100ms)) {
    auto reply =
        connection.await<typename Message::Reply>([&](auto done) { router.call(message, done); });
    if (reply.code() != Code::kBusy || clock.now() > deadline) return reply;
  }
}

Status name_unreadable(StoreConnection& store, const std::map<ArrayId, std::uint64_t>& unreadable) {
  if (unreadable.empty()) return {};
  std::set<ArrayId> arrays;
  for (const auto& [array, count] : unreadable) arrays.insert(array);
  const auto names = store.ask<catalog::NamesOf::Reply>(&store::Client::names_of, arrays);
  if (!names.ok() || names->empty()) return names.status();
  for (const auto& [array, name] : *names)
    fmt::print("{}: {} blocks are lost.\n", name, unreadable.at(array));
  return fault(Code::kCorrupt, "some blocks can't be read. Overwrite or remove their arrays");
}

Status name_doubted(StoreConnection& store) {
  if (const auto spread = store.ask(&store::Client::spread_doubts); !spread.ok())
    return spread.status();
  const auto doubted = store.ask<catalog::ListDoubted::Reply>(&store::Client::list_doubted);
  if (doubted.ok()) print_doubted(*doubted);
  return doubted.status();
}

}  // namespace

Status await_blocks(const os::Path& cluster_file, std::function<Status()> start_unlisted) {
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
    if (start_unlisted && !backlog.silent.empty() && backlog.silent.back() > listed.back().id) {
      if (Status started = std::exchange(start_unlisted, nullptr)(); !started.ok()) return started;
      progressed = clock.now();
    }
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

Status take_stock_of_loss(const os::Path& cluster_file) {
  const auto store = StoreConnection::open(cluster_file);
  if (!store.ok()) return store.status();
  const catalog::ClusterMap map = (*store)->map();
  Connection& connection = (*store)->connection();
  blocks::Router router(
      connection.transport(), [&map](GroupId group) { return catalog::holders_of(map, group); },
      kPatience);
  Status outcome;
  const auto note = [&outcome](const std::string& consequence, const Status& status) {
    if (outcome.ok() && !status.ok()) outcome = {status.code, consequence + status.message};
  };
  std::map<ArrayId, std::uint64_t> unreadable;
  for (std::uint32_t group = 0; group < map.groups.size(); ++group) {
    const auto lost = ask_while_busy(connection, router, blocks::GiveUpLost{GroupId{group}});
    note(fmt::format("group {} may still lack blocks: ", group),
         lost.ok() ? lost->hindrance : lost.status());
    if (!lost.ok()) continue;
    for (const auto& [array, count] : lost->blocks) unreadable[array] += count;
  }
  note("forgotten blocks may still take up space: ",
       ask_while_busy(connection, router, catalog::TakeStock{}).status());
  note("", name_unreadable(**store, unreadable));
  note("`tarn status` will name the arrays in doubt: ", name_doubted(**store));
  return outcome;
}

void print_doubted(const catalog::ListDoubted::Reply& doubted) {
  if (doubted.empty()) return;
  fmt::print(
      "These arrays are in doubt, as they may lack saved writes. Each refuses reads and writes "
      "until its owner or the operator removes it, or takes it as it is with `tarn accept`:\n");
  for (const auto& [name, owner] : doubted)
    fmt::print("  {}, of {}\n", name, catalog::name_of_user(owner));
}

}  // namespace tarn::cli
