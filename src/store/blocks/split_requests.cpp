// What a group's leader does to split it.
#include "store/blocks/requests.hpp"
#include "store/catalog/gather.hpp"
#include "store/catalog/protocol.hpp"
#include "store/replication/membership.hpp"

namespace tarn::blocks {
namespace {

// Callers wait for the children meanwhile, so prepared transactions are watched closely.
constexpr Duration kLookAgainAfter = std::chrono::milliseconds(2);
constexpr int kMostLooks = 100;

// One answer to a Divide.
class Division : public std::enable_shared_from_this<Division> {
 public:
  Division(Replica& replica, const Divide& request, Done<> done)
      : replica_(replica.shared_from_this()), request_(request), done_(std::move(done)) {}

  void go_on() {
    if (!replica_->leading()) return done_(replica_->not_leader());
    const GroupState& state = replica_->state();
    if (state.family().is_retired()) return check_children();
    replica_->stop_preparing();
    if (state.transactions().prepared().empty()) return split();
    if (++looks_ > kMostLooks) return done_(fault(Code::kBusy, "a commit has yet to end"));
    replica_->node().scheduler.after(kLookAgainAfter,
                                     [self = shared_from_this()] { self->go_on(); });
  }

 private:
  void split() {
    Split entry{request_.group, request_.children};
    if (request_.children_exist) return propose(entry);
    entry.members = replica_->node().host.members(request_.group);
    entry.members.learners.clear();
    for (const auto& [array, end] : replica_->state().versions().ends()) entry.arrays.insert(array);
    const ReadLayouts question{entry.arrays, GroupId{request_.children.first}};
    replica_->node().router.call(
        question, [self = shared_from_this(), entry](Result<ReadLayouts::Reply> layouts) mutable {
          if (!layouts.ok()) return self->done_(Status{Code::kBusy, layouts.status().message});
          entry.layouts = std::move(*layouts);
          self->propose(entry);
        });
  }

  void propose(const Entry& entry) {
    replica_->propose(entry, [self = shared_from_this()](const Result<Bits>& logged) {
      const bool bounced = logged.code() == Code::kBusy && ++self->looks_ <= kMostLooks;
      logged.ok() || bounced ? self->go_on() : self->done_(logged.status());
    });
  }

  // Until this holds, a voter that is sent the parent's snapshot must still get the children from
  // it, and keep their blobs.
  void check_children() {
    const Family& family = replica_->state().family();
    if (family.children != request_.children)
      return done_(fault(Code::kInvalid, "{} has split in another way", name_of(request_.group)));
    if (family.births.empty() || family.births.front().state.empty()) return done_(Nothing{});
    const auto one_done = catalog::gather(
        family.births.size(), [self = shared_from_this()](const Status& established) {
          established.ok() ? self->propose(EndSplit{}) : self->done_(established);
        });
    for (const replication::Birth& birth : family.births) check_child(birth, one_done);
  }

  void check_child(const replication::Birth& birth, std::function<void(const Status&)> done) {
    const auto whole = std::make_shared<std::set<NodeId>>();
    const auto one_done = catalog::gather(
        birth.members.voters.size(),
        [whole, members = birth.members, done = std::move(done)](const Status& failure) {
          const auto is_whole = [&](NodeId voter) { return whole->contains(voter); };
          done(replication::most_voters(members, is_whole) ? Status{}
                                                           : Status{Code::kBusy, failure.message});
        });
    for (const NodeId voter : birth.members.voters) {
      net::call(replica_->node().transport, {.node = voter},
                catalog::CheckReplica{.group = birth.group, .index = birth.index + 1}, {},
                [whole, voter, one_done](const Result<Nothing>& checked) {
                  if (checked.ok()) whole->insert(voter);
                  one_done(checked.status());
                });
    }
  }

  std::shared_ptr<Replica> replica_;
  Divide request_;
  Done<> done_;
  int looks_ = 0;
};

}  // namespace

void answer(Replica& replica, Divide request, Done<> done) {
  std::make_shared<Division>(replica, request, std::move(done))->go_on();
}

}  // namespace tarn::blocks
