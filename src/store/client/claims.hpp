// Keeps claims small enough to send to every group, and to log there, whatever has been read.
#pragma once

#include <utility>

#include "store/blocks/protocol.hpp"
#include "store/client/client.hpp"

namespace tarn::store {

// One group's part of a claim. A group that the claim doesn't name still learns `own`, since it
// must know whose writes a patch lies on.
blocks::Claim claim_in(const Unchanged& claim, GroupId group);

// The same claim, of the groups that now have the blocks. A child's indices go on from its
// parent's.
Unchanged inherited(Unchanged claim, const catalog::ClusterMap& map);

bool is_too_large(const Unchanged& claim);
// With its narrowest gaps filled in, if it is too large. It then claims more, and may fail
// needlessly.
Unchanged coarsened(const Unchanged& claim);
// Two that together claim the same.
std::pair<Unchanged, Unchanged> halves_of(const Unchanged& claim);

}  // namespace tarn::store
