// How many bytes a node and its workers have sent to other nodes and theirs, by kind.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "net/transport.hpp"

namespace tarn::net {

enum class TrafficKind : std::uint8_t { kBlobs, kLog, kHalos, kBlockCopies, kWorkers, kOther };
inline constexpr std::array<std::string_view, 6> kTrafficKindNames{
    "blobs", "log", "halos", "block_copies", "other_worker_traffic", "other"};

// A reply has its request's kind.
constexpr TrafficKind kind_of(Method method) {
  if (method == 602) return TrafficKind::kBlockCopies;
  if (method == 608) return TrafficKind::kHalos;
  if (method / 100 == 6) return TrafficKind::kWorkers;
  if (method / 100 == 2) return TrafficKind::kBlobs;
  return method / 100 == 1 ? TrafficKind::kLog : TrafficKind::kOther;
}

// Frames with their headers, but without what TLS and TCP add. Each hop of a route counts.
struct Traffic {
  std::array<std::uint64_t, kTrafficKindNames.size()> bytes{};
  TARN_FIELDS(bytes)

  std::uint64_t& operator[](TrafficKind kind) { return bytes.at(static_cast<std::size_t>(kind)); }
};

}  // namespace tarn::net
