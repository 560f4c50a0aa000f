// Which groups depend on one rack more than they need to.
#pragma once

#include <map>
#include <string>

#include "store/catalog/records.hpp"

namespace tarn::catalog {

// With fewer, no placement outlasts the loss of every one.
inline constexpr std::size_t kRacksToLoseOne = 3;

// How many racks have members that are not leaving.
std::size_t count_racks(const ClusterMap& map);

// A group is *crowded* if one rack holds most of its replicas or, where there are only two racks,
// all of them. Gives that rack for each such group, and the catalog is one of the groups.
std::map<GroupId, std::string> crowded_groups(const ClusterMap& map);

}  // namespace tarn::catalog
