// What `tarn recover --accept-loss` does about blocks whose contents no replica has.
#pragma once

#include <map>
#include <vector>

#include "net/transport.hpp"
#include "store/blocks/versions.hpp"

namespace tarn::blocks {

// From the operator to a group's leader. Each block whose blob no member holds becomes unreadable
// until it is overwritten, and the replicas stop looking for it. Gives how many such blocks each
// array has. kBusy: ask again shortly.
struct GiveUpLost {
  static constexpr net::Method kMethod = 330;
  static constexpr net::Lane kLane = net::Lane::kControl;
  struct Reply {
    std::map<ArrayId, std::uint64_t> blocks;
    Status hindrance;  // A member is silent, so nothing was given up.
    TARN_FIELDS(blocks, hindrance)
  };

  GroupId group{};
  TARN_FIELDS(group)
};

struct Holdings {
  // For each array, the number after that of its last block which has been or may yet be written.
  std::map<ArrayId, BlockNumber> ends;
  RangeSet dropped;  // The IDs of arrays.
  Heirs heirs;
  TARN_FIELDS(ends, dropped, heirs)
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

void answer(Replica& replica, GiveUpLost request, Done<GiveUpLost::Reply> done);
void answer(Replica& replica, ListHoldings request, Done<Holdings> done);

}  // namespace tarn::blocks
