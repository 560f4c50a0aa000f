#include "loops/vigil.hpp"

#include <condition_variable>
#include <mutex>

namespace tarn::loops {
namespace {

constexpr Duration kLeastPatience = std::chrono::seconds(3);
constexpr int kLimitsInPatience = 16;

}  // namespace

// What the loop tells the waiting thread.
struct Vigil::Wait {
  std::mutex mutex;
  std::condition_variable changed;
  std::size_t left = 0;  // It falls to 0 when the thread leaves, and what `take` refers to with it.
  std::map<NodeId, Duration> silences;

  void take_reply(const Take& take, std::size_t position, Result<Buffer> reply) {
    const std::lock_guard lock(mutex);
    if (left == 0) return;
    left = take(position, std::move(reply)) ? left - 1 : 0;
    if (left == 0) changed.notify_one();
  }

  void note_silence(NodeId node, Duration silence) {
    const std::lock_guard lock(mutex);
    silences[node] = silence;
    changed.notify_one();
  }

  std::optional<NodeId> finish(const std::function<Duration(NodeId)>& grace_for) {
    std::map<NodeId, Duration> graces;
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [&] { return left == 0 || !silences.empty(); });
      if (left == 0) return std::nullopt;
      const auto [node, silence] = *silences.begin();
      if (!graces.contains(node)) {
        lock.unlock();
        graces[node] = grace_for(node);
        lock.lock();
      } else if (silence < graces[node]) {
        silences.erase(node);
      } else {
        left = 0;
        return node;
      }
    }
  }
};

std::optional<NodeId> Vigil::call_each(std::vector<net::Request> requests, const Terms& terms,
                                       const Take& take) {
  if (requests.empty()) return std::nullopt;
  const auto wait = std::make_shared<Wait>();
  wait->left = requests.size();
  const std::uint64_t name = ++waits_;
  connection_.loop().post([this, name, wait, take = &take, requests = std::move(requests),
                           nodes = terms.nodes, patience = terms.patience]() mutable {
    connection_.transport().call_each(std::move(requests), {.patience = patience},
                                      [wait, take](std::size_t position, Result<Buffer> reply) {
                                        wait->take_reply(*take, position, std::move(reply));
                                      });
    lookout_.watch(name, std::move(nodes),
                   [wait](NodeId node, Duration silence) { wait->note_silence(node, silence); });
  });
  const std::optional<NodeId> silent = wait->finish(terms.grace);
  connection_.loop().post([this, name] {
    lookout_.end(name);
    limit_ = lookout_.limit();
  });
  return silent;
}

Duration Vigil::patience() const {
  return std::max(kLeastPatience, kLimitsInPatience * limit_.load());
}

}  // namespace tarn::loops
