// How a group answers questions about the names of steps, and their receipts.
#include <limits>

#include "store/blocks/requests.hpp"

namespace tarn::blocks {
namespace {

// Replies with `look()`, linearizably, once no prepared transaction writes the blocks.
template <class Reply, class Look>
void reply_with(Replica& replica, Done<Reply> done, Look look, BlockSets blocks = {}) {
  replica.read(std::move(blocks),
               [done = std::move(done), look = std::move(look)](const Status& status) {
                 status.ok() ? done(look()) : done(status);
               });
}

}  // namespace

void answer(Replica& replica, WasApplied request, Done<NameRecord> done) {
  const auto look = [&replica, name = std::move(request.name)]() -> Result<NameRecord> {
    if (replica.state().transactions().reserve(name)) return replica.state().check_resolved(name);
    NameRecord record = replica.state().record_of(name);
    record.epoch = replica.epoch();
    return record;
  };
  reply_with(replica, std::move(done), look);
}

void answer(Replica& replica, HasWrites request, Done<bool> done) {
  reply_with(replica, std::move(done), [&replica, request = std::move(request)] {
    return replica.state().has_writes(request, replica.epoch() > 0);
  });
}

void answer(Replica& replica, FindReceipts request, Done<FindReceipts::Reply> done) {
  reply_with(replica, std::move(done), [&replica, request = std::move(request)] {
    return replica.state().find_receipts(request);
  });
}

void answer(Replica& replica, ReadReceipts request, Done<ReadReceipts::Reply> done) {
  BlockSets whole;
  whole[request.array].add(0, std::numeric_limits<BlockNumber>::max());
  const auto look = [&replica, request]() -> Result<ReadReceipts::Reply> {
    const GroupState& state = replica.state();
    if (Status exists = state.check_exists(request.array); !exists.ok()) return exists;
    ReadReceipts::Reply keys = state.receipts().keys_of(
        request.array, state.index_for_receipts(request.array, request.at));
    std::erase_if(keys,
                  [](const auto& key) { return key.exact.kind == ReceiptKey::Kind::kExtension; });
    return keys;
  };
  reply_with(replica, std::move(done), look, std::move(whole));
}

void answer(Replica& replica, ListNames /*request*/, Done<ListNames::Reply> done) {
  reply_with(replica, std::move(done), [&replica] { return replica.state().saved_names(); });
}

void answer(Replica& replica, FindLostWrites request, Done<FindLostWrites::Reply> done) {
  reply_with(replica, std::move(done), [&replica, request = std::move(request)] {
    FindLostWrites::Reply lost;
    for (const HasWrites& question : request.questions) {
      const Result<bool> has = replica.state().has_writes(question, replica.epoch() > 0);
      if (has.ok() && !*has) lost.push_back(question.name);
    }
    return lost;
  });
}

void answer(Replica& replica, ListReceipts request, Done<Receipts::Keys> done) {
  reply_with(replica, std::move(done),
             [&replica, at = request.at] { return replica.state().receipts_at(at); });
}

}  // namespace tarn::blocks
