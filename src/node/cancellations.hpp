// The programs that a node refuses workers. They are on its disk, as a resting program hears of its
// cancellation only when it next asks.
#pragma once

#include <deque>

#include "base/ids.hpp"
#include "base/os/file.hpp"
#include "net/event_loop.hpp"
#include "net/transport.hpp"

namespace tarn::node {

// It is used on the loop, and must outlive the loop's last task.
class Cancellations {
 public:
  Cancellations(net::EventLoop& loop, const os::Path& folder);

  // Fails with the program's cancellation, if it has one.
  Status check(ProgramId program) const;
  // It holds at once. `done` hears whether it will also outlast a restart.
  void add(ProgramId program, const std::string& by_user, Done<> done);

 private:
  void save();

  net::EventLoop& loop_;
  os::Path file_;
  std::deque<std::pair<ProgramId, std::string>> latest_;  // With who cancelled it. Oldest first.
  std::vector<Done<>> unsaved_;
  bool is_saving_ = false;
};

}  // namespace tarn::node
