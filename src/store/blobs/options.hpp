#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/scheduler.hpp"
#include "store/replication/host.hpp"

namespace tarn::blobs {

// Host::members: empty for a group that this node doesn't hold.
using MembersOf = std::function<replication::Membership(GroupId)>;

struct ServiceOptions {
  // Blobs are refused with kNoSpace once the node would hold more than this.
  std::optional<std::uint64_t> max_bytes;
  // What this node may keep in memory of acknowledged uploads, for a replica that is behind.
  std::uint64_t lag_bytes = std::uint64_t{64} << 20;
  // A replica that finishes no copy for this long is no longer waited for.
  Duration stall_after = std::chrono::seconds(1);
  // How long a missing blob is given to arrive by itself, and the time between attempts to copy it.
  Duration repair_delay = std::chrono::seconds(2);
  // Copying takes 75% of a node's time, or 25% while programs use its disk. This caps it too.
  std::uint64_t repair_bytes_per_second = UINT64_MAX;
  // The scrub reads every blob, rests, and starts again. Each rest is about twice the last, up to
  // 16 times `scrub_rest`.
  // It goes faster than this if it must, to read them all in five days.
  std::uint64_t scrub_bytes_per_second = std::uint64_t{1} << 20;
  Duration scrub_rest = std::chrono::minutes(1);
  // Host::caught_up. Until then a replica may have an old idea of its group's members.
  std::function<bool(GroupId)> caught_up = [](GroupId) { return true; };
  // Whether this machine is slow just now. It then sends each blob of a large save only once.
  std::function<bool()> is_slow = [] { return false; };
  // If it is set, it is told of each blob that is found on the disk or becomes durable there.
  std::function<void(GroupId, const BlobId&)> on_stored;
};

}  // namespace tarn::blobs
