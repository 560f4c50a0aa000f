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

  // A voter that is sent the parent's snapshot gives up the parent's blocks, so it must get the
  // children from it unless it has them. They may have to move first, as off a full or dead node.
  void check_children() {
    const Family& family = replica_->state().family();
    if (family.children != request_.children)
      return done_(fault(Code::kInvalid, "{} has split in another way", name_of(request_.group)));
    if (!estate_of(*replica_).is_unsettled) return done_(Nothing{});
    for (const auto& [heir, voters] : request_.heirs) children_[heir] = {{voters}};
    for (const replication::Birth& birth : family.births)
      if (request_.heirs.empty()) children_[birth.group] = {birth.members};

    std::vector<std::pair<NodeId, catalog::CheckReplica>> checks;
    for (const auto& [group, child] : children_) {
      for (const NodeId voter : child.members.voters) {
        for (const bool needs_blobs : {false, true})
          checks.push_back({voter, {.group = group, .index = 1, .needs_blobs = needs_blobs}});
      }
    }
    const auto self = shared_from_this();
    const auto one_done =
        catalog::gather(1 + checks.size(), std::bind_front(&Division::conclude, self));
    for (const auto& [voter, check] : checks) {
      net::call(replica_->node().transport, {.node = voter}, check, {},
                [self, voter = voter, check = check, one_done](const Result<Nothing>& checked) {
                  Child& child = self->children_.at(check.group);
                  if (checked.ok()) (check.needs_blobs ? child.whole : child.born).insert(voter);
                  one_done(checked.status());
                });
    }
    one_done({});
  }

  void conclude(const Status& failure) {
    bool stand_alone = true;
    for (const auto& [group, child] : children_) {
      if (!child.are_most(child.born)) return done_(Status{Code::kBusy, failure.message});
      stand_alone = stand_alone && child.are_most(child.whole) &&
                    child.born.size() == child.members.voters.size();
    }
    stand_alone ? propose(EndSplit{}) : done_(Nothing{});
  }

  struct Child {
    replication::Membership members;
    std::set<NodeId> born{};   // The voters that have saved its log,
    std::set<NodeId> whole{};  // and those that have its blobs too.

    bool are_most(const std::set<NodeId>& voters) const {
      return replication::most_voters(members, [&](NodeId node) { return voters.contains(node); });
    }
  };

  std::shared_ptr<Replica> replica_;
  Divide request_;
  Done<> done_;
  int looks_ = 0;
  std::map<GroupId, Child> children_;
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
