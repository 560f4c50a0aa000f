// How a group answers questions about the names of steps.
#include "store/blocks/requests.hpp"

namespace tarn::blocks {
namespace {

// Replies with `look()`, linearizably.
template <class Reply, class Look>
void reply_with(Replica& replica, Done<Reply> done, Look look) {
  replica.read({}, [done = std::move(done), look = std::move(look)](const Status& status) {
    status.ok() ? done(look()) : done(status);
  });
}

}  // namespace

void answer(Replica& replica, WasApplied request, Done<NameRecord> done) {
  const auto look = [&replica, name = std::move(request.name)]() -> Result<NameRecord> {
    NameRecord record = replica.state().record_of(name);
    record.epoch = replica.epoch();
    return record;
  };
  reply_with(replica, std::move(done), look);
}

void answer(Replica& replica, ListNames request, Done<ListNames::Reply> done) {
  reply_with(replica, std::move(done), [&replica, request = std::move(request)] {
    return replica.state().saved_names(request.sought);
  });
}

}  // namespace tarn::blocks
