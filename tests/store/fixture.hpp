// Whole servers and clients in a simulated world, with operations that wait for their result.
#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <set>

#include "simworld/world.hpp"
#include "store/blocks/protocol.hpp"
#include "store/client/client.hpp"
#include "store/server/server.hpp"

namespace tarn::store {

using namespace std::chrono_literals;

// Sits between a client and the network, counting calls and losing chosen ones.
class Tap final : public net::Transport {
 public:
  explicit Tap(sim::Process& process) : process_(process) {}

  std::map<net::Method, int> sent;
  std::set<NodeId> known;  // As with sockets, a call to any other node fails at once.
  std::set<net::Method> lose_requests;
  std::set<net::Method> lose_replies;
  std::function<bool(const net::Request&)> loses;  // Picks more requests to lose, if it is set.

  Scheduler& scheduler() override { return process_; }
  void call(net::Request request, net::CallOptions options, Done<Buffer> done) override;
  void call_each(std::vector<net::Request> requests, net::CallOptions options,
                 std::function<void(std::size_t, Result<Buffer>)> done) override;
  void send(net::Request request) override { process_.send(std::move(request)); }
  void serve(net::Method method, net::Handler handler) override {
    process_.serve(method, std::move(handler));
  }

 private:
  sim::Process& process_;
};

struct Caller {
  sim::Process& process;
  Tap& tap;
  Client& client;
};

class StoreTest : public testing::Test {
 protected:
  static constexpr Duration kDeadline = 5s;
  static constexpr Duration kRepairAfter = 20s;
  static constexpr codec::BlockShape kShape{ElementType::uint64, {1, 1, 1, 4096}};

  // `machines` gives each node's, and each hundred of them is a rack. `load`, if it is set, fills
  // the disks first.
  void found(const std::vector<int>& machines,
             const std::function<void(NodeId, sim::Disk&)>& load = {});
  // Starts a node that is not a member yet.
  catalog::Member start_new_node(int machine,
                                 const std::function<void(NodeId, sim::Disk&)>& load = {});
  void start_node(NodeId node);
  // The node is down again if that fails.
  Status try_to_start(NodeId node);
  void crash(NodeId node);
  // Does to the stores of stopped nodes what `tarn restore --adopt` does.
  void adopt(const std::vector<NodeId>& nodes);
  sim::Disk& disk(NodeId node) { return *disks_[number(node)]; }
  Caller start_caller(const std::string& user = "ann", std::optional<NodeId> near = {});
  Caller connect(const std::string& user = "ann", std::optional<NodeId> near = {});

  // Calls a member of Client, and runs the world until it is done.
  template <class... Parameters, class... Arguments>
  auto run(const Caller& caller, void (Client::*operation)(Parameters...), Arguments... arguments) {
    using Last = std::tuple_element_t<sizeof...(Parameters) - 1, std::tuple<Parameters...>>;
    return await(static_cast<Last*>(nullptr),
                 [&](Last done) { (caller.client.*operation)(std::move(arguments)..., done); });
  }

  // In these tests block K of an array lies in group K, and element 0 is the one of interest.
  ArrayId create(const Caller& caller, const std::string& name);
  static blocks::ElementOp op(blocks::ElementOp::Kind kind, ArrayId array, GroupId group,
                              blocks::Bits operand = 0);
  Result<blocks::Bits> get(const Caller& caller, ArrayId array, GroupId group);
  Result<blocks::Bits> add(const Caller& caller, ArrayId array, GroupId group, blocks::Bits amount);
  // A commit that patches the element in each group.
  // A name that a group records.
  static std::string extension(const std::string& label) {
    return fmt::format("extension {:024x}", std::hash<std::string>()(label));
  }

  static Commit patching(Transaction transaction, ArrayId array, const std::vector<GroupId>& groups,
                         blocks::Bits value);
  // Commits a blob that is `value` throughout.
  Status fill(const Caller& caller, ArrayId array, GroupId group, blocks::Bits value);
  // Requires that, within `patience`, groups come to wait beside a lost log, and none for anything
  // else, and that they go on waiting. The operator then runs `tarn recover`, once.
  void vouch(Duration patience = 1s);
  // Ends the doubt about every array, after an accepted loss.
  void accept_arrays();
  // Reads the element through a snapshot.
  Result<blocks::Bits> read_at(const Caller& caller, const Snapshot& snapshot, ArrayId array,
                               GroupId group);

  sim::World world{1};
  catalog::ClusterMap first;
  std::vector<NodeId> listed;  // In the file of each node that starts. By default, the founders.
  std::uint64_t cluster_id = 0;
  replication::HostOptions log_options;
  std::optional<Duration> split_after;  // Most tests name groups by hand, so none splits.
  std::optional<replication::FoundingId> ordered;  // The founding that has used up the order.
  std::optional<replication::FoundingId> adopted;  // In the key of each node that starts.
  bool adoption_ends_shares = false;               // Likewise.
  std::chrono::seconds wall_clock_error{};         // Of each node that starts.
  Duration keep_deleted = std::chrono::days(7);
  std::map<NodeId, server::Server*> servers;  // Those that are up.

 private:
  template <class T, class Begin>
  Result<T> await(Done<T>* /*type*/, Begin begin) {
    return world.await<T>(begin);
  }

  std::vector<sim::Disk*> disks_;
};

MATCHER(IsOk, "") {
  if constexpr (requires { arg.status(); }) {
    *result_listener << arg.status().message;
  } else {
    *result_listener << arg.message;
  }
  return arg.ok();
}

MATCHER_P(Gives, value, "") {
  *result_listener << (arg.ok() ? testing::PrintToString(*arg) : arg.status().message);
  return arg.ok() && *arg == static_cast<std::decay_t<decltype(*arg)>>(value);
}

}  // namespace tarn::store
