#include "net/shortcuts.hpp"

#include <algorithm>

namespace tarn::net {
namespace {

// Making a shortcut costs about as much as passing this many bytes through two nodes.
constexpr std::size_t kPriceBytes = std::size_t{256} << 10;
constexpr int kMostDoublings = 8;

// A call's wake-ups, and on the bulk lane its reply, which is likely to be large. A few small
// bundles between every two workers of a large cluster must not connect them all.
std::size_t weight_of(const Request& request) {
  if (request.method == kSendBundle) return size_of(request.payload) + kPriceBytes / 32;
  return size_of(request.payload) + (request.lane == Lane::kBulk ? kPriceBytes : kPriceBytes / 8);
}

// Pings go through the nodes, since a worker is of no use while its node is silent.
bool may_take_shortcut(const Request& request) {
  return request.to.program != ProgramId{} && request.method != kPing &&
         request.method != kDirectPing;
}

}  // namespace

Link* Shortcuts::link_for(const Request& request) const {
  if (!may_take_shortcut(request)) return nullptr;
  const auto way = ways_.find(Key{request.to.node, request.to.program, request.lane});
  const auto link = way == ways_.end() ? nullptr : way->second.link.lock();
  return link && link->usable() ? link.get() : nullptr;
}

void Shortcuts::count(Address worker, const Request& request) {
  if (!may_take_shortcut(request)) return;
  Way& way = ways_[{worker.node, worker.program, request.lane}];
  way.weight += weight_of(request);
  if (way.weight >= kPriceBytes << refusals_ && !std::exchange(way.dialled, true)) {
    dial_(worker, request.lane);
  }
}

void Shortcuts::add(const std::shared_ptr<Link>& link) {
  const Address worker = link->peer().caller.address;
  Way& way = ways_[{worker.node, worker.program, link->peer().lane}];
  if (const auto old = way.link.lock()) old->retire();
  way.link = link;
}

void Shortcuts::refused() { refusals_ = std::min(refusals_ + 1, kMostDoublings); }

void Shortcuts::tidy() {
  refusals_ /= 2;
  absl::erase_if(ways_, [](const auto& entry) { return entry.second.link.expired(); });
  for (auto& [key, way] : ways_) {
    way = {.link = way.link};
    if (const auto link = way.link.lock(); link->was_idle()) link->retire();
  }
}

}  // namespace tarn::net
