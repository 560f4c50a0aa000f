#include "store/client/calls.hpp"

#include "store/catalog/gather.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/tiers.hpp"
#include "store/client/call_text.hpp"
#include "store/client/claims.hpp"
#include "store/client/committer.hpp"

namespace tarn::store {
namespace {

constexpr Duration kPatienceForReceipts = std::chrono::seconds(2);

// Whether every copy of the request, past and future, gets this answer too.
bool is_final(Code code) {
  return code == Code::kOk || code == Code::kNotFound || code == Code::kConflict ||
         code == Code::kInvalid || code == Code::kLimit || code == Code::kSplit;
}

Status parted() {
  return fault(Code::kInvalid,
               "it was saved, and part of that may have gone back when a loss was accepted. So "
               "neither answer would be true. Check its arrays");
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

std::vector<blocks::HasWrites> questions_about(const std::string& name,
                                               const blocks::NameRecord& record,
                                               const catalog::ClusterMap& map) {
  std::vector<ArrayId> arrays;
  for (const auto& [array, then] : record.wrote) arrays.push_back(array);
  std::vector<blocks::HasWrites> requests;
  for (std::uint32_t group = 0; group < map.groups.size(); ++group) {
    if (!record.receipts_in.contains(group)) continue;
    const catalog::GroupRange heirs = catalog::heirs_of(map, GroupId{group});
    for (std::uint32_t heir = heirs.first; heir < heirs.end(); ++heir)
      requests.push_back({GroupId{heir}, name, arrays});
  }
  return requests;
}

}  // namespace

Calls::Calls(Cluster& cluster, Leases& leases, Background& background)
    : cluster_(cluster),
      leases_(leases),
      background_(background),
      sessions_(cluster),
      impatient_(
          cluster.transport(),
          [&cluster](GroupId group) { return catalog::holders_of(cluster.map(), group); },
          kPatienceForReceipts) {}

// After a fault such as a full disk, an earlier copy may have been applied all the same. So the
// fault is passed on only once the call has been settled as not applied.
template <class Message>
void Calls::send_once(Message message, Done<typename Message::Reply> done) {
  using Reply = Result<typename Message::Reply>;
  message.oldest = sessions_.oldest(message.call);
  const auto sent = std::make_shared<const Message>(std::move(message));
  const auto unknown = [this, sent, done](const Status& cause) {
    done(leave_unknown(sent->call, cause));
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

Status Calls::leave_unknown(const CallId& call, const Status& cause) {
  sessions_.keep_record(call);
  return outcome_unknown(text_of(call), cause.message);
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
      cluster_.call_all(releases, [kept, finished = background_.start()](
                                      const Result<std::vector<Nothing>>&) { finished(); });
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
  send_once(catalog::Change{.call = call, .edit = std::move(edit)},
            [=, this](const Result<catalog::Outcome>& outcome) {
              if (outcome.ok() && !outcome->status.ok()) return done(outcome->status);
              if (!outcome.ok()) return done(outcome);
              finish_removals(
                  removes ? std::vector{outcome->array} : replaced,
                  [=, this](const Result<Nothing>& dropped) {
                    done(dropped.ok() ? outcome : leave_unknown(call, dropped.status()));
                  });
            });
}

void Calls::finish_removals(std::vector<ArrayId> arrays, const Done<>& done) {
  if (arrays.empty()) return done(Nothing{});
  const catalog::FinishRemoval last{arrays.back()};
  arrays.pop_back();
  cluster_.call(last, [=, this](const Result<Nothing>& dropped) {
    dropped.ok() ? finish_removals(arrays, done) : done(dropped);
  });
}

void Calls::settle(const CallId& call, Done<bool> done) {
  if (call.group == kCatalogGroup) return cluster_.call(catalog::Settle{call}, std::move(done));
  cluster_.call(blocks::Settle{call.group, call}, std::move(done));
}

void Calls::settle(const std::string& call, Done<bool> done) {
  if (const auto id = parse_call(call)) {
    if (catalog::has_group(cluster_.map(), id->group)) return settle(*id, std::move(done));
    return cluster_.refresh_map([this, call, id = *id, done](const Result<Nothing>& refreshed) {
      if (catalog::has_group(cluster_.map(), id.group)) return settle(id, done);
      done(refreshed.ok() ? fault(Code::kInvalid, "\"{}\" is not a call of this cluster", call)
                          : refreshed.status());
    });
  }
  if (const Status status = check_call_name(call); !status.ok()) {
    return cluster_.give(std::move(done), status);
  }
  const blocks::WasApplied question{home_of(cluster_.map(), call), call};
  cluster_.call(blocks::Settle{.group = question.group, .name = call},
                [this, question, done = std::move(done)](const Result<bool>& applied) {
                  if (!applied.ok()) return done(applied);
                  cluster_.call(question, [=, this](const Result<blocks::NameRecord>& record) {
                    if (!record.ok()) return done(record.status());
                    if (*applied) return confirm_saved(question.name, *record, done);
                    record->epoch > 0 ? confirm_unsaved(question.name, done) : done(false);
                  });
                });
}

// An accepted loss may have taken some of the writes. Nothing here tells whether there has been
// one, so a group that doesn't serve must not stand in the way of the answer.
void Calls::confirm_saved(const std::string& name, const blocks::NameRecord& record,
                          Done<bool> done) {
  const std::vector<blocks::HasWrites> requests = questions_about(name, record, cluster_.map());
  if (record.use != blocks::NameUse::kApplied || requests.empty()) return done(true);
  const auto one_done = catalog::gather(
      requests.size(),
      [done = std::move(done)](const Status& whole) { whole.ok() ? done(true) : done(whole); });
  for (const blocks::HasWrites& request : requests) {
    impatient_.call(request, [one_done](const Result<bool>& found) {
      one_done(found.ok() && !*found ? parted() : Status{});
    });
  }
}

// An accepted loss may have taken the name's record, and left some of the writes.
void Calls::confirm_unsaved(const std::string& name, Done<bool> done) {
  std::vector<blocks::HasWrites> requests(cluster_.map().groups.size(), {.name = name});
  for (std::uint32_t group = 0; group < requests.size(); ++group)
    requests[group].group = GroupId{group};
  cluster_.call_all(
      requests, [this, name, done = std::move(done)](const Result<std::vector<bool>>& found) {
        if (!found.ok()) return done(found.status());
        if (std::ranges::count(*found, true) == 0) return done(false);
        // They may be of a try that has begun since the answer.
        cluster_.call(blocks::WasApplied{home_of(cluster_.map(), name), name},
                      [done](const Result<blocks::NameRecord>& record) {
                        if (!record.ok()) return done(record.status());
                        record->use == blocks::NameUse::kFree ? done(parted()) : done(false);
                      });
      });
}

void Calls::use_of_name(const std::string& name, Done<blocks::NameRecord> done) {
  if (const Status status = check_call_name(name); !status.ok()) {
    return cluster_.give(std::move(done), status);
  }
  cluster_.call(blocks::WasApplied{home_of(cluster_.map(), name), name},
                [this, name, done = std::move(done)](const Result<blocks::NameRecord>& record) {
                  const bool is_applied = record.ok() && record->use == blocks::NameUse::kApplied;
                  is_applied ? find_writes(name, *record, done) : done(record);
                });
}

void Calls::find_writes(const std::string& name, blocks::NameRecord record,
                        Done<blocks::NameRecord> done) {
  const std::vector<blocks::HasWrites> requests = questions_about(name, record, cluster_.map());
  if (requests.empty()) return done(std::move(record));
  cluster_.call_all(requests, [record = std::move(record), done = std::move(done)](
                                  const Result<std::vector<bool>>& found) mutable {
    if (!found.ok()) return done(found.status());
    record.has_lost_writes = std::ranges::count(*found, false) > 0;
    done(record);
  });
}

}  // namespace tarn::store
