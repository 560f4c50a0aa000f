#include "faults/bad_links.hpp"

#include <array>

namespace tarn::faults {
namespace {

constexpr std::chrono::milliseconds kDelay{200};

Proxy::Cut one_way(Party one, Party other) {
  return [=](Party from, Party to) { return from == one && to == other; };
}

Proxy::Cut from_callers(Party node) {
  return [=](Party from, Party to) { return !from.is_node() && to == node; };
}

Proxy::Cut to_callers(Party node) {
  return [=](Party from, Party to) { return from == node && !to.is_node(); };
}

Proxy::Cut into(Party node) {
  return [=](Party, Party to) { return to == node; };
}

Proxy::Cut and_back(const Proxy::Cut& way) {
  return [=](Party one, Party other) { return way(one, other) || way(other, one); };
}

void lose_large_packets(Proxy& proxy, Proxy::Cut where) {
  proxy.set_flaw({.where = std::move(where), .loses_large_packets = true});
}

void delay(Proxy& proxy, const Proxy::Cut& way) {
  proxy.set_flaw({.where = and_back(way), .delay = kDelay});
}

constexpr std::array<BadLink, 11> kBadLinks{{
    {"CutToOnePeer",
     [](Proxy& proxy, Party node, Party peer) { proxy.set_cut(one_way(node, peer)); }},
    {"CutFromCallers", [](Proxy& proxy, Party node, Party) { proxy.set_cut(from_callers(node)); }},
    {"CutToCallers", [](Proxy& proxy, Party node, Party) { proxy.set_cut(to_callers(node)); }},
    {"CutFromAndToCallers",
     [](Proxy& proxy, Party node, Party) { proxy.set_cut(and_back(to_callers(node))); }},
    {"LargePacketsLostToOnePeer",
     [](Proxy& proxy, Party node, Party peer) { lose_large_packets(proxy, one_way(node, peer)); }},
    {"LargePacketsLostFromCallers",
     [](Proxy& proxy, Party node, Party) { lose_large_packets(proxy, from_callers(node)); }},
    {"LargePacketsLostToCallers",
     [](Proxy& proxy, Party node, Party) { lose_large_packets(proxy, to_callers(node)); }},
    {"LateNode", [](Proxy& proxy, Party node, Party) { delay(proxy, into(node)); }},
    {"LateToCallers", [](Proxy& proxy, Party node, Party) { delay(proxy, to_callers(node)); }},
    {"NoNewConnections",
     [](Proxy& proxy, Party node, Party) {
       proxy.set_flaw({.where = into(node), .takes_no_new_connections = true});
       proxy.break_connections(node);
     }},
    {"SlowNode", [](Proxy& proxy, Party node, Party) { proxy.set_rate(node, 250e3); }},
}};

}  // namespace

std::span<const BadLink> bad_links() { return kBadLinks; }

void mend_links(Proxy& proxy) {
  proxy.set_cut(nullptr);
  proxy.set_flaw({});
  proxy.set_rate({}, 0);
}

}  // namespace tarn::faults
