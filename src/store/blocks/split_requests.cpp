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

// Completes an entry that is to bear children.
void add_layouts(Replica& replica, Split entry, Done<Split> done) {
  for (const auto& [array, end] : replica.state().versions().ends()) entry.arrays.insert(array);
  const ReadLayouts question{entry.arrays, GroupId{entry.children.first}};
  replica.node().router.call(
      question, [entry, done = std::move(done)](Result<ReadLayouts::Reply> layouts) mutable {
        if (!layouts.ok()) return done(Status{Code::kBusy, layouts.status().message});
        entry.layouts = std::move(*layouts);
        done(std::move(entry));
      });
}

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
    if (!request_.heirs.empty()) return propose(entry);
    entry.members = replica_->node().host.members(request_.group);
    entry.members.learners.clear();
    add_layouts(*replica_, std::move(entry),
                [self = shared_from_this()](const Result<Split>& whole) {
                  whole.ok() ? self->propose(*whole) : self->done_(whole.status());
                });
  }

  void propose(const Entry& entry) {
    replica_->propose(entry, [self = shared_from_this()](const Result<Bits>& logged) {
      const bool bounced = logged.code() == Code::kBusy && ++self->looks_ <= kMostLooks;
      logged.ok() || bounced ? self->go_on() : self->done_(logged.status());
    });
  }

  // Until they have their blobs, a voter that is sent the parent's snapshot must still get the
  // children from it, and keep its copies. They may have to move first, as off a full disk.
  void check_children() {
    const Family& family = replica_->state().family();
    if (family.children != request_.children)
      return done_(fault(Code::kInvalid, "{} has split in another way", name_of(request_.group)));
    if (!estate_of(*replica_).is_unsettled) return done_(Nothing{});
    check_all(true, [self = shared_from_this()](const Status& whole) {
      if (whole.ok()) return self->propose(EndSplit{});
      self->check_all(false, [self](const Status& born) { self->done_(catalog::result_of(born)); });
    });
  }

  void check_all(bool needs_blobs, std::function<void(const Status&)> done) {
    const auto& births = replica_->state().family().births;
    const bool is_under_way = request_.heirs.empty();
    const auto one_done = catalog::gather(
        1 + (is_under_way ? births.size() : request_.heirs.size()), std::move(done));
    for (const auto& [heir, voters] : request_.heirs)
      check_child(heir, {voters}, needs_blobs, one_done);
    for (const replication::Birth& birth : births)
      if (is_under_way) check_child(birth.group, birth.members, needs_blobs, one_done);
    one_done({});
  }

  void check_child(GroupId child, const replication::Membership& members, bool needs_blobs,
                   std::function<void(const Status&)> done) {
    const auto whole = std::make_shared<std::set<NodeId>>();
    const auto one_done = catalog::gather(
        members.voters.size(), [whole, members, done = std::move(done)](const Status& failure) {
          const auto is_whole = [&](NodeId voter) { return whole->contains(voter); };
          done(replication::most_voters(members, is_whole) ? Status{}
                                                           : Status{Code::kBusy, failure.message});
        });
    for (const NodeId voter : members.voters) {
      net::call(replica_->node().transport, {.node = voter},
                catalog::CheckReplica{.group = child, .index = 1, .needs_blobs = needs_blobs}, {},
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

Estate estate_of(const Replica& replica) {
  const Family& family = replica.state().family();
  if (!family.is_retired()) return {.leads = replica.leading(), .is_undivided = true};
  const bool has_blocks = family.births.empty() && !replica.state().versions().ends().empty();
  return {replica.leading(), family.children, has_blocks,
          has_blocks || (!family.births.empty() && !family.births.front().state.empty())};
}

void bequeath(Replica& replica, GroupId heir, std::vector<NodeId> voters,
              Done<replication::Birth> done) {
  add_layouts(
      replica, {replica.group(), {number(heir), 1}, {std::move(voters)}},
      [self = replica.shared_from_this(), done = std::move(done)](const Result<Split>& entry) {
        entry.ok()
            ? done(self->state().birth_by(self->node().host.applied_index(self->group()), *entry))
            : done(entry.status());
      });
}

}  // namespace tarn::blocks
