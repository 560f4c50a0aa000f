#include "caller/library/unsettled.hpp"

#include <map>
#include <mutex>

namespace tarn::library {
namespace {

constinit std::mutex mutex;
std::map<CallName, std::function<Status()>>& unsettled() {
  static auto& all =
      *new std::map<CallName, std::function<Status()>>;  // Loops may outlive statics.
  return all;
}

}  // namespace

void keep_until_settled(const CallName& id, std::function<Status()> finish) {
  const std::lock_guard lock(mutex);
  unsettled()[id] = std::move(finish);
}

Status finish_settled(const CallName& id, bool was_applied) {
  std::unique_lock lock(mutex);
  const auto found = unsettled().extract(id);
  lock.unlock();
  return found && was_applied ? found.mapped()() : Status{};
}

}  // namespace tarn::library
