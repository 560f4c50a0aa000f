// The requests of a commit that may have to wait their turn.
#include <algorithm>

#include "store/blocks/requests.hpp"

namespace tarn::blocks {
namespace {

void write(Replica& replica, Access access, std::optional<Duration> patience, const Entry& entry,
           Done<> done) {
  replica.node().leases.renew(*access.call);
  replica.write(
      std::move(access), patience,
      [bytes = encode_versioned(entry)](const Done<Buffer>& made) { made(bytes); },
      replying(std::move(done)));
}

}  // namespace

void answer(Replica& replica, Prepare request, Done<> done) {
  // If its caller died, nobody could be asked to end it.
  if (const GroupId recorder = request.part.transaction.group;
      !replica.node().router.knows(recorder)) {
    return done(fault(Code::kBusy, "this node has not heard of group {}", number(recorder)));
  }
  Access access = replica.state().access_of(request.part);
  access.prepares = true;
  access.own = request.part.reads.own;
  write(replica, std::move(access), replica.node().options.prepare_patience, std::move(request),
        std::move(done));
}

void answer(Replica& replica, CommitAlone request, Done<> done) {
  Access access = replica.state().access_of(request.part);
  write(replica, std::move(access), replica.node().options.prepare_patience, std::move(request),
        std::move(done));
}

void answer(Replica& replica, Lock request, Done<> done) {
  std::ranges::sort(request.arrays);
  Access access{.call = request.id, .to_lock = request.arrays};
  write(replica, std::move(access), std::nullopt, std::move(request), std::move(done));
}

void answer(Replica& replica, Abandon request, Done<> done) {
  // The replica that asks may be the only one that can't hear the caller.
  const Surroundings& node = replica.node();
  std::erase_if(request.transactions, [&](const CallId& id) {
    return node.leases.was_renewed(id, node.options.upload_lease);
  });
  if (request.transactions.empty() && replica.leading()) return done(Nothing{});
  replica.propose(std::move(request), replying(std::move(done)));
}

}  // namespace tarn::blocks
