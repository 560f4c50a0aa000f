#include "caller/loops/closings.hpp"

#include <algorithm>

#include "worker/protocol/saves.hpp"

namespace tarn::loops {

void Closings::send(const Closing& closing) {
  connection_.tell_each(
      requests_for(closing.nodes, closing.program, worker::CloseWorkspace{closing.workspace}));
}

void Closings::put_off(Closing closing, Duration patience) {
  const std::lock_guard lock(mutex_);
  waiting_.push_back(std::move(closing));
  if (std::exchange(is_timed_, true)) return;
  connection_.loop().post([this, patience] {
    connection_.loop().after(patience, [this] {
      const std::lock_guard relock(mutex_);
      is_timed_ = false;
      for (const Closing& late : std::exchange(waiting_, {})) send(late);
    });
  });
}

std::vector<Closings::Closing> Closings::take(ProgramId program, const std::vector<NodeId>& nodes) {
  std::vector<Closing> taken;
  const std::lock_guard lock(mutex_);
  waiting_.remove_if([&](const Closing& closing) {
    const bool fits = closing.program == program && std::ranges::includes(nodes, closing.nodes);
    if (fits) taken.push_back(closing);
    return fits;
  });
  return taken;
}

}  // namespace tarn::loops
