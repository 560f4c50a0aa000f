#include "net/save_links.hpp"

#include <algorithm>

#include "net/tcp.hpp"

namespace tarn::net {
namespace {

// A blob that took over a second would make its replica look stalled.
constexpr double kLeastBytesPerSecondOnLink = 4e5;

}  // namespace

Link* SaveLinks::link_to(NodeId node) {
  if (!peers_.is_on_another_machine(node)) return nullptr;
  Link* best = nullptr;
  ++turn_;
  for (std::size_t k = 0; k < kSaveLinksToPeer; ++k) {
    const auto link = peers_.link_to(node, Lane::kSaves, (turn_ + k) % kSaveLinksToPeer);
    if (!link.ok() || (*link)->stream() == nullptr) continue;
    if (best == nullptr || (*link)->queued_bytes() < best->queued_bytes()) best = *link;
  }
  if (best != nullptr) use(*best);
  return best;
}

void SaveLinks::note_other_use(const Link& link) {
  if (ticked_) others_.sent_on(link);
}

void SaveLinks::forget(Link& link) {
  limits_.erase(&link);
  saves_.forget(link);
  others_.forget(link);
}

void SaveLinks::use(Link& link) {
  if (limits_.try_emplace(&link).second) tune_for_saves(*link.stream());
  saves_.sent_on(link);
  if (ticked_) return;
  ticked_ = loop_.now();
  workers_bytes_ = 0;
  others_ = {};
  loop_.after(kOutflowTick, lifetime_.guard([this] { tick(); }));
}

void SaveLinks::tick() {
  const Time now = loop_.now();
  const Outflow::Sample saved = saves_.take_sample();
  const std::uint64_t others = others_.take_sample().bytes + std::exchange(workers_bytes_, 0);
  pace_.add({now - ticked_.value_or(now), static_cast<double>(saved.bytes),
             static_cast<double>(others), saved.queueing});
  set_limits(std::max<std::size_t>(saved.links, 1));
  ticked_ = saves_.is_idle() ? std::nullopt : std::optional(now);
  if (ticked_) loop_.after(kOutflowTick, lifetime_.guard([this] { tick(); }));
}

void SaveLinks::set_limits(std::size_t busy_links) {
  std::optional<double> limit = pace_.limit();
  if (limit) limit = std::max(*limit / static_cast<double>(busy_links), kLeastBytesPerSecondOnLink);
  for (auto& [link, present] : limits_) {
    if (link->stream() != nullptr && std::exchange(present, limit) != limit)
      limit_rate(*link->stream(), limit);
  }
}

}  // namespace tarn::net
