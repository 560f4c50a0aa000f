// The requests that make clones.
#include "store/blocks/requests.hpp"

namespace tarn::blocks {

// A clone writes no blob, but the group's saved state grows.
void answer(Replica& replica, BeginClones request, Done<> done) {
  const Status room = replica.node().room.admit_entry(replica.group(), false);
  if (replica.leading() && !room.ok()) return done(room);
  replica.propose(std::move(request), replying(std::move(done)));
}

// One entry at a time, so that other requests are served in between.
void answer(Replica& replica, const FinishClones& request, Done<> done) {
  replica.propose(FillClones{request.clones, replica.node().options.cloned_at_once},
                  [self = replica.shared_from_this(), request,
                   done = std::move(done)](const Result<Bits>& full) {
                    if (!full.ok()) return done(full.status());
                    *full != 0 ? done(Nothing{}) : answer(*self, request, done);
                  });
}

}  // namespace tarn::blocks
