#include "simworld/world.hpp"

namespace tarn::sim {

namespace {

constexpr std::uint64_t kFirstClientSite = std::uint64_t{1} << 32U;

}  // namespace

World::~World() {
  on_request = nullptr;
  for (Process& process : processes_) process.crash();
  timeline_.drop_all();
}

Process& World::start_node(NodeId id) {
  TARN_CHECK(node(id) == nullptr);
  Process& process =
      processes_.emplace_back(*this, site_of(id), net::Caller{net::Caller::Role::kNode, "", {id}});
  nodes_[id] = &process;
  return process;
}

Process& World::start_client(std::string user) {
  return processes_.emplace_back(
      *this, Site{kFirstClientSite + processes_.size()},
      net::Caller{net::Caller::Role::kClient, std::move(user), {}, 1 + processes_.size()});
}

Process* World::node(NodeId id) const {
  const auto found = nodes_.find(id);
  return found != nodes_.end() && found->second->alive() ? found->second : nullptr;
}

void World::run_for(Duration span) {
  const Duration end = now() + span;
  while (timeline_.step(end)) {
  }
}

bool World::run_until(const std::function<bool()>& reached, Duration limit) {
  const Duration end = now() + limit;
  while (!reached()) {
    if (!timeline_.step(end)) return false;
  }
  return true;
}

}  // namespace tarn::sim
