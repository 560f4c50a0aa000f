// What `tarn recover --accept-loss` does about blocks whose contents no replica has.
#pragma once

#include <map>
#include <vector>

#include "net/transport.hpp"
#include "store/blocks/versions.hpp"

namespace tarn::blocks {

// How many of an array's blocks had been lost.
struct Loss {
  std::uint64_t went_back = 0;
  std::uint64_t zeroed = 0;      // Those among them that went back to before their first write.
  std::uint64_t unreadable = 0;  // No replica has an earlier version either. They are given up.
  TARN_FIELDS(went_back, zeroed, unreadable)
};

// From the operator to a group's leader. Each block whose blob no member holds goes back to the
// newest version that some member has whole. Elements that were written singly since then stay.
struct Salvage {
  static constexpr net::Method kMethod = 330;
  static constexpr net::Lane kLane = net::Lane::kControl;
  struct Reply {
    std::map<ArrayId, Loss> arrays;
    // Why it stopped early, if it did. kUnreachable: a member is silent. kBusy: ask again shortly.
    Status hindrance;
    TARN_FIELDS(arrays, hindrance)
  };
  GroupId group{};
  TARN_FIELDS(group)
};

// From a leader to each member. Gives Versions::last_whole(), or kNotLeader before it has
// `applied` that entry.
struct ListLastWhole {
  static constexpr net::Method kMethod = 331;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = std::vector<Versions::Old>;
  GroupId group{};
  LogIndex applied = 0;
  TARN_FIELDS(group, applied)
};

struct Holdings {
  // For each array, the number after that of its last block which has been or may yet be written.
  std::map<ArrayId, BlockNumber> ends;
  RangeSet dropped;  // The IDs of arrays.
  TARN_FIELDS(ends, dropped)
};

// From a node to a group's leader. Linearizable.
struct ListHoldings {
  static constexpr net::Method kMethod = 335;
  static constexpr net::Lane kLane = net::Lane::kBulk;
  using Reply = Holdings;
  GroupId group{};
  TARN_FIELDS(group)
};

class Replica;

void answer(Replica& replica, Salvage request, Done<Salvage::Reply> done);
void answer(Replica& replica, ListLastWhole request, Done<ListLastWhole::Reply> done);
void answer(Replica& replica, ListHoldings request, Done<Holdings> done);

}  // namespace tarn::blocks
