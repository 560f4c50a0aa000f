// How a replica answers each request of protocol.hpp, once it has passed check().
#pragma once

#include "store/blocks/protocol.hpp"
#include "store/blocks/replica.hpp"

namespace tarn::blocks {

// In element_requests.cpp.
void answer(Replica& replica, const Element& request, Done<Bits> done);

// In snapshot_requests.cpp.
void answer(Replica& replica, Observe request, Done<Observation> done);
void answer(const std::vector<Replica*>& replicas, const Poll& request, Done<Poll::Reply> done);
void answer(Replica& replica, Read request, Done<Read::Reply> done);
void answer(Replica& replica, Validate request, Done<> done);

// Gives the replica a moment to reach `at`. Unless the fault is kNotLeader, it then serves reads.
void when_readable(Replica& replica, LogIndex at, std::function<void(const Status&)> then);

// In backups.cpp.
void answer(Replica& replica, const ListStamps& request, Done<ListStamps::Reply> done);

// In step_requests.cpp.
void answer(Replica& replica, WasApplied request, Done<NameRecord> done);
void answer(Replica& replica, ListNames request, Done<ListNames::Reply> done);

// In commit_requests.cpp.
void answer(Replica& replica, Stage request, Done<> done);
void answer(Replica& replica, Prepare request, Done<> done);
void answer(Replica& replica, CommitAlone request, Done<> done);
void answer(Replica& replica, Lock request, Done<> done);
void answer(Replica& replica, const ExpectWriter& request, const Done<ExpectWriter::Reply>& done);
void answer(Replica& replica, Abandon request, Done<> done);

// In clone_requests.cpp.
void answer(Replica& replica, BeginClones request, Done<> done);
void answer(Replica& replica, const FinishClones& request, Done<> done);

// In split_requests.cpp.
void answer(Replica& replica, Divide request, Done<> done);
Estate estate_of(const Replica& replica);
// The state with which a group that came of this one would be born, if it split now.
void bequeath(Replica& replica, GroupId heir, std::vector<NodeId> voters,
              Done<replication::Birth> done);

inline void answer(Replica& replica, ReviewDoubts /*request*/, Done<> done) {
  replica.review_doubts({replica.group(), replica.epoch()}, std::move(done));
}

// Turns the value of an entry's outcome into a reply.
template <class Reply>
Done<Bits> replying(Done<Reply> done) {
  return [done = std::move(done)](const Result<Bits>& value) {
    if (!value.ok()) return done(value.status());
    if constexpr (std::is_same_v<Reply, bool>) {
      done(*value != 0);
    } else {
      done(Nothing{});
    }
  };
}

// The other requests wait for nothing, and go straight into the log.
template <class Message>
void answer(Replica& replica, Message request, Done<typename Message::Reply> done) {
  replica.propose(std::move(request), replying(std::move(done)));
}

// A blob that a current version needs and no replica has. kNotFound would mean a dropped array.
inline Status blob_is_lost(GroupId group, BlockKey key) {
  return fault(Code::kCorrupt, "no replica of group {} has the contents of block {} of array {}",
               number(group), key.block, number(key.array));
}

}  // namespace tarn::blocks
