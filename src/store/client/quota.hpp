// Sends an edit that its user's quota may refuse.
#pragma once

#include "store/client/calls.hpp"
#include "store/client/cluster.hpp"

namespace tarn::store {

// It is sent once more if the user's programs that have gone held room, which they then give up.
inline void edit_within_quota(Cluster& cluster, Calls& calls, const catalog::Edit& edit,
                              const Done<catalog::Outcome>& done) {
  if (cluster.options().user.empty()) return calls.edit(edit, done);
  calls.edit(edit, [&cluster, &calls, edit, done](const Result<catalog::Outcome>& outcome) {
    if (outcome.code() != Code::kNoSpace) return done(outcome);
    cluster.make_room(catalog::RoomFor::kQuota, [&calls, edit, done, outcome](bool is_made) {
      is_made ? calls.edit(edit, done) : done(outcome);
    });
  });
}

}  // namespace tarn::store
