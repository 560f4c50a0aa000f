#include "store/client/calls.hpp"

#include "store/catalog/gather.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/call_text.hpp"
#include "store/client/claims.hpp"
#include "store/replication/host.hpp"

namespace tarn::store {
namespace {

// Whether every copy of the request, past and future, gets this answer too.
bool is_final(Code code) {
  return code == Code::kOk || code == Code::kNotFound || code == Code::kConflict ||
         code == Code::kInvalid || code == Code::kLimit || code == Code::kSplit;
}

Status not_held(const Status& refusal) {
  const Code code = refusal.code;
  if (code != Code::kConflict && code != Code::kNotFound && code != Code::kBusy &&
      code != Code::kGaveWay)
    return refusal;
  return fault(Code::kConflict,
               "nothing was saved, as an array was read for it, and another program has {} "
               "meanwhile. Open it again",
               code == Code::kNotFound ? "replaced or removed it" : "written to it");
}

// Passes on the recording group's answer, if no loss has been accepted since the call, or if every
// group that it wrote agrees.
void confirm(Cluster& cluster, const CallId& call, const Dispersal& dispersal, bool applied,
             const Done<bool>& done) {
  cluster.refresh_map([=, &cluster](const Result<Nothing>& refreshed) {
    if (!refreshed.ok()) return done(refreshed.status());
    if (cluster.map().last_loss.version <= dispersal.map_version) return done(applied);
    // The groups finish a removal that the catalog has lost.
    const bool is_in_catalog = dispersal.groups.contains(number(kCatalogGroup));
    const bool has_writes = dispersal.groups.runs().size() > 1;
    if (is_in_catalog && call.group == kCatalogGroup && !(applied && has_writes)) {
      if (applied || replication::epoch_of(cluster.map().version) ==
                         replication::epoch_of(dispersal.map_version))
        return done(applied);
      return done(fault(Code::kInvalid,
                        "its record may have gone when a loss was accepted, so neither answer is "
                        "sure. See whether the array is there"));
    }
    const Status parted{Code::kInvalid,
                        "it was applied, and its writes may have gone back in part when a loss was "
                        "accepted. So neither answer is sure. Check its arrays"};
    if (is_in_catalog) return done(parted);
    std::vector<blocks::Resolve> requests;
    for (std::uint32_t group = 0; group < cluster.map().groups.size(); ++group)
      if (dispersal.groups.contains(group)) requests.push_back({GroupId{group}, call, applied});
    if (requests.empty()) return applied ? done(parted) : done(false);
    cluster.call_all(requests, [=](const Result<std::vector<Nothing>>& agreed) {
      if (agreed.ok()) return done(applied);
      done(agreed.code() == Code::kConflict ? parted : agreed.status());
    });
  });
}

}  // namespace

Calls::Calls(Cluster& cluster, Leases& leases, Background& background)
    : cluster_(cluster), leases_(leases), background_(background), sessions_(cluster) {}

// After a fault such as a full disk, an earlier copy may have been applied all the same. So the
// fault is passed on only once the call has been settled as not applied.
template <class Message>
void Calls::send_once(Message message, Done<typename Message::Reply> done,
                      const std::optional<Dispersal>& dispersal) {
  using Reply = Result<typename Message::Reply>;
  message.oldest = sessions_.oldest(message.call);
  const auto sent = std::make_shared<const Message>(std::move(message));
  const auto unknown = [this, sent, done, dispersal](const Status& cause) {
    done(leave_unknown(sent->call, dispersal, cause));
  };
  cluster_.call(*sent, [=, this](Reply reply) {
    if (is_final(reply.code())) return done(std::move(reply));
    const Status failure = reply.status();
    if (failure.code == Code::kNoMajority || failure.code == Code::kExpired)
      return unknown(failure);
    settle(sent->call, [=, this](const Result<bool>& applied) {
      if (!applied.ok()) return unknown(failure);
      if (!*applied) return done(failure);
      cluster_.call(*sent, [=](Reply recorded) {
        recorded.ok() ? done(std::move(recorded)) : unknown(recorded.status());
      });
    });
  });
}

Status Calls::leave_unknown(const CallId& call, const std::optional<Dispersal>& dispersal,
                            const Status& cause) {
  sessions_.keep_record(call);
  return outcome_unknown(text_of(call, dispersal), cause.message);
}

void Calls::element(GroupId group, const blocks::ElementOp& op, Done<blocks::Bits> done) {
  if (op.kind == blocks::ElementOp::Kind::kRead) {
    return cluster_.call(blocks::Element{.group = group, .op = op}, std::move(done));
  }
  const CallId call = sessions_.open(group);
  send_once(blocks::Element{.group = group, .call = call, .op = op},
            [this, call, done = std::move(done)](Result<blocks::Bits> before) {
              sessions_.close(call);
              done(std::move(before));
            });
}

void Calls::edit(catalog::Edit edit, Done<catalog::Outcome> done, const Unchanged& reads) {
  if (const Status status = catalog::check_edit(edit); !status.ok()) {
    return cluster_.give(std::move(done), status);
  }
  const CallId call = sessions_.open(kCatalogGroup);
  if (reads.since.empty()) {
    return send_edit(call, std::move(edit), [=, this](Result<catalog::Outcome> outcome) {
      sessions_.close(call);
      done(std::move(outcome));
    });
  }
  std::vector<blocks::Prepare> holds;
  std::vector<blocks::Resolve> releases;
  for (const auto& [group, index] : reads.since) {
    holds.push_back({group, {call, sessions_.oldest(call), claim_in(reads, group)}});
    releases.push_back({group, call, false});
  }
  const auto lease = std::make_shared<Hold>(
      leases_.hold_transaction(call, [this, call] { sessions_.close(call); }));
  const auto finish = [=, this](Result<catalog::Outcome> outcome) {
    const Hold kept = std::move(*lease);
    if (outcome.code() != Code::kOutcomeUnknown) {  // Or else the groups will ask the catalog.
      std::vector<blocks::Resolve> resolves = releases;
      for (blocks::Resolve& resolve : resolves) resolve.commit = outcome.ok();
      cluster_.call_all(resolves, [this, call, kept, finished = background_.start()](
                                      const Result<std::vector<Nothing>>& resolved) {
        if (!resolved.ok()) sessions_.keep_record(call);
        finished();
      });
    }
    done(std::move(outcome));
  };
  cluster_.call_all(holds, Duration{}, [=, this](const Result<std::vector<Nothing>>& held) {
    held.ok() ? send_edit(call, edit, finish) : finish(not_held(held.status()));
  });
}

void Calls::send_edit(const CallId& call, catalog::Edit edit, const Done<catalog::Outcome>& done) {
  const bool removes = std::holds_alternative<catalog::Remove>(edit);
  std::vector<ArrayId> replaced;
  if (const auto* publish = std::get_if<catalog::Publish>(&edit))
    for (const auto& [array, length] : publish->replacing.lengths) replaced.push_back(array);
  std::optional<Dispersal> dispersal;  // These stand for the writes that filled their arrays.
  if (std::holds_alternative<catalog::Publish>(edit) ||
      std::holds_alternative<catalog::EndCopy>(edit))
    dispersal = Dispersal{cluster_.map().version};
  if (removes || !replaced.empty())
    dispersal.emplace(Dispersal{cluster_.map().version}).groups.add(number(kCatalogGroup));
  for (std::uint32_t group = 0; !replaced.empty() && group < cluster_.map().groups.size(); ++group)
    dispersal->groups.add(group);
  send_once(
      catalog::Change{.call = call, .edit = std::move(edit), .author = author_of(call)},
      [=, this](const Result<catalog::Outcome>& outcome) {
        if (outcome.ok() && !outcome->status.ok()) return done(outcome->status);
        if (!outcome.ok() || (!removes && replaced.empty())) return done(outcome);
        cluster_.call(
            catalog::FinishRemoval{removes ? std::vector{outcome->array} : replaced},
            [=, this](const Result<Nothing>& dropped) {
              done(dropped.ok() ? outcome : leave_unknown(call, dispersal, dropped.status()));
            });
      },
      dispersal);
}

void Calls::settle(const CallId& call, Done<bool> done) {
  if (call.group == kCatalogGroup) return cluster_.call(catalog::Settle{call}, std::move(done));
  cluster_.call(blocks::Settle{call.group, call}, std::move(done));
}

void Calls::settle(const std::string& call, Done<bool> done) {
  if (const auto id = parse_call(call)) {
    if (const auto dispersal = dispersal_in(call)) {
      done = [this, id = *id, dispersal = *dispersal,
              done = std::move(done)](const Result<bool>& applied) {
        applied.ok() ? confirm(cluster_, id, dispersal, *applied, done) : done(applied);
      };
    }
    if (catalog::has_group(cluster_.map(), id->group)) return settle(*id, std::move(done));
    return cluster_.refresh_map([this, call, id = *id, done](const Result<Nothing>& refreshed) {
      if (catalog::has_group(cluster_.map(), id.group)) return settle(id, done);
      done(refreshed.ok() ? fault(Code::kInvalid, "\"{}\" is not a call of this cluster", call)
                          : refreshed.status());
    });
  }
  if (const Status status = check_call_name(call); !status.ok())
    return cluster_.give(std::move(done), status);
  edit(catalog::ChangeJob{catalog::ChangeJob::Kind::kSettle, call, false,
                          cluster_.scheduler().random() | 1},
       [done = std::move(done)](const Result<catalog::Outcome>& outcome) {
         if (outcome.ok() || outcome.code() == Code::kExists) return done(!outcome.ok());
         // Nothing was written that could be settled in its turn.
         if (outcome.code() != Code::kOutcomeUnknown) return done(outcome.status());
         done(Status{Code::kNoMajority, trouble_in(outcome.status())});
       });
}

}  // namespace tarn::store
