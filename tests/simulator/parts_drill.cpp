// The drill in which a snapshot is taken in parts, while its caller's last commit is resolved late.
#include "simulator/drills.hpp"
#include "store/blocks/protocol.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

// Each array gets a block in the same two groups, so that a commit to one array can be logged
// between the two parts.
bool Drills::snapshot_in_parts() {
  const std::uint32_t groups = catalog::first_tier(cluster_.map()).count;
  const std::uint32_t one = random_.below(groups);
  const std::uint32_t other = (one + random_.between(1, groups - 1)) % groups;
  std::vector<std::vector<Block>> of_array;
  std::vector<Block> all;
  for (const ArrayId array : workload_.arrays) {
    of_array.push_back(
        {block_of({.id = array}, GroupId{one}), block_of({.id = array}, GroupId{other})});
    all.insert(all.end(), of_array.back().begin(), of_array.back().end());
  }
  for (const Block& block : all)
    if (std::ranges::count(workload_.blocks, block) == 0) workload_.blocks.push_back(block);

  const ScopedThreshold parts(Threshold::kArraysInSnapshotPart, 1);
  const auto connected = [this]() -> Caller& {
    Process& process = world_.start_client();
    auto& caller = process.make<Caller>(workload_, process, cluster_.make_client(process), true);
    caller.start(caller.connect());
    return caller;
  };
  Caller& reader = connected();
  Caller& writer = connected();
  for (int left = 4; left > 0 && audit_.callers_finish({&reader, &writer}); --left) {
    reader.start(reader.read_all(all));
    if (!audit_.callers_finish({&reader})) break;
    delay_resolution(reader, of_array[1]);
    if (!reader.idle()) break;
    writer.start(writer.transact(Work::kTransaction, of_array[0]));
    world_.run_for(random_.between(0s, 4 * workload_.plan.latency));
    reader.start(reader.read_all(all));
  }
  return audit_.callers_finish({&reader, &writer});
}

// Commits, and returns just as a group that has not heard the outcome can be asked again. The
// caller lost its link to the leader, which may have crashed.
void Drills::delay_resolution(Caller& caller, const std::vector<Block>& blocks) {
  std::optional<std::pair<NodeId, GroupId>> struck;
  const auto watcher = world_.on_request;
  world_.on_request = [&](Process& sender, const net::Request& request) {
    watcher(sender, request);
    if (&sender != &caller.process() || request.method != blocks::Resolve::kMethod || struck)
      return;
    struck = {request.to.node, net::parse<blocks::Resolve>(flatten(request.payload))->group};
    world_.network().cut(sender.site(), site_of(request.to.node));
  };
  caller.start(caller.transact(Work::kTransaction, blocks));
  world_.run_until([&] { return struck || caller.idle(); }, 90s);
  world_.on_request = watcher;
  if (!struck) return;
  const auto [node, group] = *struck;
  if (!workload_.plan.has(Fault::kCorruptSector) && random_.chance(0.3)) {
    ledger_.reach("drill: leader changed before a resolution");
    cluster_.crash(node, false);
    cluster_.start(node);
    const auto leads = [&, group = group](NodeId one) {
      return cluster_.server(one) != nullptr &&
             cluster_.server(one)->host().leader_of(group) == one;
    };
    world_.run_until([&] { return std::ranges::any_of(cluster_.nodes(), leads); }, 10s);
  } else {
    ledger_.reach("drill: link lost before a resolution");
    world_.run_for(random_.between(0s, 400ms));
  }
  world_.network().heal();
  world_.run_until([&] { return caller.idle(); }, 90s);
}

}  // namespace tarn::sim
