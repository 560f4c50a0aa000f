// A command's connection to a cluster, with calls that block.
#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/os/file.hpp"
#include "net/sockets.hpp"

namespace tarn::cli {

// Whoever reads the file through a link, or as its owner, gets the new key.
template <class Key>
Status replace_key(const os::Path& file, const Key& key) {
  std::error_code error;
  const os::Path real = std::filesystem::canonical(file, error);
  struct stat old {};
  if (error || ::stat(real.c_str(), &old) != 0) return config::write_key(file, key);
  Status written = config::write_key(real, key);
  if (!written.ok() || old.st_uid == ::geteuid() ||
      ::chown(real.c_str(), old.st_uid, old.st_gid) == 0)
    return written;
  return os::system_fault(errno, "give the new " + real.string() + " to the old one's owner");
}

// Where `tarn rekey` puts the operator's new key, until it has replaced the nodes'.
os::Path pending_operators_key(const config::Cluster& cluster);
// Installs that key, if it is there and fits the nodes'.
Status finish_rekeying(const config::Cluster& cluster);

class Connection {
 public:
  // Reads the file and the client's key. No node is contacted yet, but by deliver_order().
  static Result<std::unique_ptr<Connection>> open(const os::Path& cluster_file);

  Connection(os::Path cluster_file, config::Cluster cluster, const config::ClientKey& key);

  const os::Path& cluster_file() const { return cluster_file_; }
  const config::Cluster& cluster() const { return cluster_; }
  const std::string& user() const { return user_; }  // Empty for the operator.
  net::Transport& transport() { return *transport_; }

  std::vector<NodeId> node_ids() const;
  // Replaces the nodes that the file listed.
  void set_nodes(std::vector<config::Node> nodes);

  // Runs the loop until the operation that `start(done)` begins has ended.
  template <class T = Nothing, class Start>
  Result<T> await(Start start) {
    std::optional<Result<T>> outcome;
    loop_.post([&] {
      start(Done<T>([&](Result<T> result) {
        outcome.emplace(std::move(result));
        loop_.stop();
      }));
    });
    loop_.run();
    return std::move(*outcome);
  }

  // Keeps connections alive meanwhile.
  void sleep(Duration length);

  // Asks each node itself, with no relay, so that a fault describes the node that was asked.
  template <class Message>
  std::map<NodeId, Result<typename Message::Reply>> ask_each(const std::vector<NodeId>& nodes,
                                                             const Message& message) {
    std::map<NodeId, Result<typename Message::Reply>> replies;
    if (nodes.empty()) return replies;
    for (const NodeId node : nodes) {
      net::call(*transport_, {node}, message, kPatience, [&, node](auto reply) {
        replies.emplace(node, std::move(reply));
        if (replies.size() == nodes.size()) loop_.stop();
      });
    }
    loop_.run();
    return replies;
  }

 private:
  static constexpr net::CallOptions kPatience{std::chrono::seconds(2), std::chrono::seconds(10)};

  os::Path cluster_file_;
  config::Cluster cluster_;
  std::string user_;
  net::EventLoop loop_;
  std::unique_ptr<net::ClientTransport> transport_;
};

}  // namespace tarn::cli
