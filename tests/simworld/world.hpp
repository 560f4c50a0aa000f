// A cluster's surroundings on one thread, where a seed decides everything that happens.
//
//   sim::World world(seed);
//   sim::Disk& disk = world.add_disk();                 // A storage::Disk.
//   sim::Process& node = world.start_node(NodeId{0});   // A Scheduler and a net::Transport.
//   auto& service = node.make<Service>(node, disk);
//   sim::Process& client = world.start_client();
//   world.network().loss = 0.3;
//   auto reply = world.await<Reply>([&](auto done) { net::call(client, to, message, {}, done); });
//   node.crash();                                       // Destroys `service`.
//   disk.lose_power();
#pragma once

#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "simworld/disk.hpp"
#include "simworld/network.hpp"
#include "simworld/process.hpp"
#include "simworld/random.hpp"
#include "simworld/timeline.hpp"

namespace tarn::sim {

class World {
 public:
  explicit World(std::uint64_t seed) : random_(seed) {}
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // How long offloaded work usually waits. It is also the speed of a disk.
  Duration offload_delay = std::chrono::microseconds(400);

  // If set, it sees each request as it is sent. It must not crash the sender there and then.
  std::function<void(Process& sender, const net::Request&)> on_request;
  // What every process avoids().
  std::set<NodeId> avoided;

  Random& random() { return random_; }
  Network& network() { return network_; }
  Timeline& timeline() { return timeline_; }
  // True time since the world began. No process can read it.
  Duration now() const { return timeline_.now(); }

  Disk& add_disk() { return disks_.emplace_back(random_); }
  // The node must not be running.
  Process& start_node(NodeId id);
  Process& start_client(std::string user = "user");
  // Null while the node is down.
  Process* node(NodeId id) const;

  // Runs `task` outside every process, where it may crash them.
  void after(Duration delay, Task task) { timeline_.add(delay, std::move(task)); }

  void run_for(Duration span);
  // Runs until `reached`, which is asked after every event. Gives false if `limit` passes first.
  bool run_until(const std::function<bool()>& reached, Duration limit);

  // Calls `begin` with a Done<T>, and runs until that is called. kLimit if `limit` passes first.
  template <class T = Nothing, class Begin>
  Result<T> await(Begin begin, Duration limit = std::chrono::seconds(120)) {
    const auto result = std::make_shared<std::optional<Result<T>>>();
    begin(Done<T>([result](Result<T> value) { *result = std::move(value); }));
    if (run_until([&] { return result->has_value(); }, limit)) return std::move(**result);
    return fault(Code::kLimit, "the operation did not end in simulated time");
  }

 private:
  Random random_;
  Network network_;
  Timeline timeline_;
  std::deque<Disk> disks_;
  std::deque<Process> processes_;
  std::map<NodeId, Process*> nodes_;
};

}  // namespace tarn::sim
