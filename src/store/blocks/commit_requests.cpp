// The requests of a commit that may have to wait their turn.
#include <algorithm>

#include "store/blocks/requests.hpp"

namespace tarn::blocks {
namespace {

Status check_room(const Replica& replica, const CallId& call,
                  const std::vector<ArrayWrites>& writes) {
  std::size_t elements = 0;
  for (const ArrayWrites& array : writes) {
    for (const auto& [block, patch] : array.patched) elements += patch.offsets.size();
  }
  return replica.check_room(call, elements);
}

// `blobs` are those that the entry names.
void write(Replica& replica, Access access, std::optional<Duration> patience, const Entry& entry,
           std::vector<BlobId> blobs, Done<> done) {
  const CallId call = *access.call;
  replica.node().leases.renew(call);
  replica.write(
      std::move(access), patience,
      [&replica, call, blobs = std::move(blobs),
       bytes = encode_versioned(entry)](const Done<Buffer>& made) {
        replica.secure(call, blobs, [made, bytes](const Result<Nothing>& secured) {
          secured.ok() ? made(bytes) : made(secured.status());
        });
      },
      replying(std::move(done)));
}

}  // namespace

void answer(Replica& replica, Stage request, Done<> done) {
  const CallId call = request.transaction;
  if (Status room = check_room(replica, call, request.writes); !room.ok()) return done(room);
  std::vector<BlobId> blobs = blobs_of(request.writes);
  replica.secure(call, std::move(blobs),
                 [self = replica.shared_from_this(), entry = Entry(std::move(request)),
                  done = std::move(done)](const Result<Nothing>& secured) {
                   secured.ok() ? self->propose(entry, replying(done)) : done(secured);
                 });
}

void answer(Replica& replica, Prepare request, Done<> done) {
  // If its caller died, nobody could be asked to end it.
  if (const GroupId recorder = request.part.transaction.group;
      !replica.node().router.knows(recorder)) {
    return done(fault(Code::kBusy, "this node has not heard of group {}", number(recorder)));
  }
  if (Status open = replica.check_may_prepare(request.part); !open.ok()) return done(open);
  if (Status room = check_room(replica, request.part.transaction, request.part.writes); !room.ok())
    return done(room);
  Access access = replica.state().access_of(request.part);
  access.prepares = true;
  access.own = request.part.reads.own;
  std::vector<BlobId> blobs = blobs_of(request.part.writes);
  write(replica, std::move(access), replica.node().options.prepare_patience, std::move(request),
        std::move(blobs), std::move(done));
}

void answer(Replica& replica, CommitAlone request, Done<> done) {
  if (Status room = check_room(replica, request.part.transaction, request.part.writes); !room.ok())
    return done(room);
  Access access = replica.state().access_of(request.part);
  std::vector<BlobId> blobs = blobs_of(request.part.writes);
  write(replica, std::move(access), replica.node().options.prepare_patience, std::move(request),
        std::move(blobs), std::move(done));
}

void answer(Replica& replica, Lock request, Done<> done) {
  std::ranges::sort(request.arrays);
  Access access{.call = request.id, .to_lock = request.arrays};
  write(replica, std::move(access), std::nullopt, std::move(request), {}, std::move(done));
}

void answer(Replica& replica, const ExpectWriter& request, const Done<ExpectWriter::Reply>& done) {
  if (!replica.leading()) return done(replica.not_leader());
  done(replica.expect_writer(request.array, request.excepted));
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
