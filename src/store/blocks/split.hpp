// How a group gives its blocks to new groups, and retires. docs/internals/splits.md has the
// protocol.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/status.hpp"
#include "net/transport.hpp"
#include "store/catalog/records.hpp"
#include "store/replication/host.hpp"

namespace tarn::blocks {

// From the catalog to a retired group's leader. Succeeds once the group has split, and most voters
// of each child have saved its state. kBusy until then. If all have, and most hold its blobs too,
// the group logs EndSplit.
struct Divide {
  static constexpr net::Method kMethod = 345;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = Nothing;

  GroupId group{};
  catalog::GroupRange children;
  // Empty while the split is under way. After that, the replicas of the groups that have its blocks
  // now. If it has gone back to before the split, it must only retire.
  std::map<GroupId, std::vector<NodeId>> heirs;
  TARN_FIELDS(group, children, heirs)
};

// From that leader to the catalog. Gives the layouts, in the tier that `tier` is a group of, of
// those of the arrays that exist. Linearizable.
struct ReadLayouts {
  static constexpr net::Method kMethod = 445;
  static constexpr net::Lane kLane = net::Lane::kControl;
  using Reply = std::map<ArrayId, catalog::LayoutSpec>;
  static constexpr GroupId group = kCatalogGroup;

  std::set<ArrayId> arrays;
  GroupId tier{};
  TARN_FIELDS(arrays, tier)
};

// The log entry. It gives kBusy if a transaction is prepared, or it has children to bear and the
// group holds blocks of an array that is not among `arrays`.
struct Split {
  GroupId group{};
  catalog::GroupRange children;
  replication::Membership members;  // Of each child. With no voters, none is born.
  std::set<ArrayId> arrays;
  ReadLayouts::Reply layouts;  // The children take those of `arrays` that have none for dropped.
  TARN_FIELDS(group, children, members, arrays, layouts)
};

// The log entry that says that the children stand alone.
struct EndSplit {
  TARN_FIELDS()
};

// A part of a group's state.
struct Family {
  static constexpr std::uint32_t kSinceFormat = 5;
  // The groups that it came of, and the last index that each passed on.
  std::map<GroupId, LogIndex> forebears;
  catalog::GroupRange children;            // None, until it retires.
  std::vector<replication::Birth> births;  // With their states until EndSplit.
  std::set<CallId> bequeathed_locks;       // Those that the children were born with.
  TARN_FIELDS(forebears, children, births, bequeathed_locks)

  bool is_retired() const { return children.count > 0; }
};

// How far one replica has come with giving its blocks away.
struct Estate {
  bool leads = false;
  catalog::GroupRange children;
  bool is_undivided = false;  // It has not split, or has retired with blocks that no child got.
  bool is_unsettled = false;  // It has retired, and keeps blocks or births until EndSplit.
};

inline Status has_split() {
  return {Code::kSplit, "the group has split, as the cluster has grown. Nothing was written"};
}

}  // namespace tarn::blocks
