// The blob service's messages, methods 200 to 299. All of them may be repeated.
#pragma once

#include <map>
#include <vector>

#include "net/transport.hpp"
#include "store/replication/host.hpp"
#include "store/storage/blob.hpp"
#include "store/storage/usage.hpp"

namespace tarn::blobs {

using storage::Blob;
using storage::BlobKey;
using storage::Sequel;

// Stands for contents that no replica has, once the operator has accepted their loss. No node ever
// holds it or misses it.
constexpr BlobId given_up(const CallId& call) { return {call, UINT64_MAX}; }
constexpr bool is_given_up(const BlobId& blob) { return blob.number == UINT64_MAX; }

// To any replica of the group, best the sender's own node, as in
//   Upload{{group, id}, Blob::of(encoded)}.
// Succeeds once most voters hold the blob durably. The reply is held back while another lags too
// far, so keep a bounded number of bytes in flight (32 MiB is plenty), and set no short timeout.
//   kNotLeader: this node is not a replica of the group. Ask another.
//   kUnreachable, kBusy, kCorrupt (damaged on the way): try again, at any replica.
//   kNoSpace, kIo: the disks of so many voters refused it that two can't hold it.
//   kLimit, kInvalid: it is empty or too large, or the ID names other bytes already.
struct Upload {
  static constexpr net::Method kMethod = 200;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = Nothing;

  BlobKey key;
  Blob blob;
  Sequel sequel = Sequel::kNone;  // For this group.
  bool yields = false;            // It is part of a large save, and its copies take that lane.
  TARN_FIELDS(key, blob, sequel, yields)
};

// Gives an upload back, from any replica of the group. Only its own user may ask. kNotFound if it
// has another checksum than one that is given, or the blob is deleted.
struct ReadBack {
  static constexpr net::Method kMethod = 203;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = Buffer;

  BlobKey key;
  std::optional<std::uint64_t> checksum;
  TARN_FIELDS(key, checksum)
};

struct NodeStatus {
  std::uint64_t bytes_written = 0;  // Since the node started.
  std::uint64_t bytes_held = 0;     // On the disk, in whole pages.
  std::uint64_t blobs_held = 0;
  std::uint64_t copies_pending = 0;   // Of uploads to this node, and not yet durable.
  std::uint64_t blobs_copied_in = 0;  // From peers, since the node started.
  std::uint64_t corrupt_found = 0;    // Since the node started.
  // Service::missing(), for each group of which the node holds or wants a blob.
  std::map<GroupId, std::uint64_t> missing;
  std::uint64_t blobs_unchecked = 0;  // They are yet to be read, before the node is `up`.
  storage::Usage usage;
  TARN_FIELDS(bytes_written, bytes_held, blobs_held, copies_pending, blobs_copied_in, corrupt_found,
              missing, blobs_unchecked, usage)

  std::uint64_t total_missing() const {
    std::uint64_t total = 0;
    for (const auto& [group, count] : missing) total += count;
    return total;
  }
};

struct GetStatus {
  static constexpr net::Method kMethod = 201;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = NodeStatus;

  TARN_FIELDS()
};

// Gives Service::missing(). kNotLeader if the node is not a replica of the group.
struct CountMissing {
  static constexpr net::Method kMethod = 202;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::uint64_t;

  GroupId group{};
  TARN_FIELDS(group)
};

// The rest are between nodes only.

// Stores a blob. The reply is the group's membership as the receiver then knows it, or kBusy if it
// has not caught up.
struct Copy {
  static constexpr net::Method kMethod = 210;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = replication::Membership;

  BlobKey key;
  Blob blob;
  Sequel sequel = Sequel::kNone;  // For this group.
  std::uint64_t number = 0;       // Counts the sender's copies to this node.
  TARN_FIELDS(key, blob, sequel, number)
};

// Reads the receiver's own copy. kBusy if its disk is stuck.
struct Fetch {
  static constexpr net::Method kMethod = 211;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = Blob;

  BlobKey key;
  TARN_FIELDS(key)
};

// Has the receiver fetch and store a blob whose Copy was put off. It succeeds also if its peers no
// longer have the blob.
struct Collect {
  static constexpr net::Method kMethod = 214;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;

  BlobKey key;
  TARN_FIELDS(key)
};

// Lists the blobs that the receiver holds or is writing, and that its state doesn't refer to.
// kBusy unless the group's members, as it knows them, are `members`.
struct ListUnreferenced {
  static constexpr net::Method kMethod = 212;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = std::vector<BlobId>;

  GroupId group{};
  replication::Membership members;
  TARN_FIELDS(group, members)
};

// Gives those of `blobs` of which the receiver has no good copy. It reads no disk.
struct ListLacking {
  static constexpr net::Method kMethod = 213;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::vector<BlobId>;

  GroupId group{};
  std::vector<BlobId> blobs;
  TARN_FIELDS(group, blobs)
};

}  // namespace tarn::blobs
