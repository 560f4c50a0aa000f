// A node's part in backups and restores.
#pragma once

#include <memory>

#include "base/os/file.hpp"
#include "net/transport.hpp"

namespace tarn::backup {

struct ServiceOptions {
  std::uint64_t memory_bytes = 0;  // The node's, or 0 for no limit.
  // That of the node's store, or 0 while it has none. It is called on the loop.
  std::function<std::uint64_t()> founding;
  bool is_adopted = false;  // The cluster began as a copy of another.
  // Whether a reserved program is hard at work on the node. It is called on the loop.
  std::function<bool()> must_give_way;
  // Whether workers could read files there. Any thread calls it.
  std::function<bool(const os::Path&)> is_exposed;
};

// Serves backup/protocol.hpp. It is used on the transport's loop, and must last as long as the
// process, since a folder that hangs may hold one of its threads for good.
class Service {
 public:
  Service(NodeId self, net::Transport& transport, ServiceOptions options);
  ~Service();

 private:
  class Jobs;
  std::unique_ptr<Jobs> jobs_;
};

}  // namespace tarn::backup
