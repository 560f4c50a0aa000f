// A program's link to its cluster: an event loop, and the store's client on it.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/os/process.hpp"
#include "caller/loops/driver.hpp"
#include "caller/loops/wait.hpp"
#include "net/config/program_limits.hpp"
#include "net/sockets.hpp"
#include "store/client/client.hpp"

namespace tarn::loops {

// Any thread but the loop's may call it. Members that return a Result wait for it.
class Connection {
 public:
  static Result<std::unique_ptr<Connection>> open(const std::filesystem::path& cluster_file,
                                                  Duration deadline,
                                                  std::optional<ProgramClass> asked);

  Scheduler& loop() { return loop_; }
  net::ClientTransport& transport() { return *transport_; }  // For use on the loop.
  Wait& wait() { return wait_; }
  std::shared_ptr<const catalog::ClusterMap> map() const;
  const std::string& user() const { return user_; }  // Empty for the operator.
  ProgramClass program_class() const { return class_; }
  std::size_t worker_memory_bytes() const { return worker_memory_bytes_; }  // Or 0 if not stated.
  std::uint32_t threads_of_node() const { return first_file_.threads; }
  config::ProgramLimits own_limits() const { return config::program_limits(first_file_); }

  // Runs `start(store, done)` on the loop.
  template <class T = Nothing, class Start>
  Result<T> ask(Start start) {
    Result<T> result = driver_.await<T>([&](Done<T> done) { start(*store_, std::move(done)); });
    if (result.code() == Code::kNoMajority) wait_.note_run_out();
    return result;
  }

  // Until the result is dropped, its snapshots count as of the highest class that its user has.
  [[nodiscard]] std::shared_ptr<void> begin_backup();

  bool is_awaited() { return driver_.is_awaited(); }

  // Makes the calls, and doesn't wait.
  void tell_each(std::vector<net::Request> requests);

 private:
  Connection(const std::filesystem::path& cluster_file, const config::Cluster& cluster,
             const config::ClientKey& key, Duration deadline);
  Status connect();
  void count_backups(int more);
  void list_members(const catalog::ClusterMap& map);
  void learn(const catalog::ClusterMap& map);
  void find_seeds(Done<std::vector<NodeId>> done);

  const std::filesystem::path path_;
  const config::Cluster first_file_;
  config::Cluster file_;  // As it was last read. Used on the loop.
  const std::size_t worker_memory_bytes_;
  const std::string user_;
  int backups_ = 0;  // Used on the loop.
  ProgramClass class_ = ProgramClass::kNormal;
  net::EventLoop loop_{net::EventLoop::kUsualOffloadThreads, os::available_cores()};
  Wait wait_;
  std::unique_ptr<net::ClientTransport> transport_;
  std::unique_ptr<store::Client> store_;
  mutable std::mutex mutex_;
  std::shared_ptr<const catalog::ClusterMap> map_;
  Driver driver_{loop_};
};

// One request for each node's worker, or for each node if `program` is 0. They share their bytes.
template <class Message, class Nodes>
std::vector<net::Request> requests_for(const Nodes& nodes, ProgramId program,
                                       const Message& message) {
  const net::Request common = net::request({}, message);
  std::vector<net::Request> requests;
  for (const NodeId node : nodes) requests.emplace_back(common).to = {node, program};
  return requests;
}

}  // namespace tarn::loops
