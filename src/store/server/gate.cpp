#include "store/server/gate.hpp"

#include <algorithm>

#include "store/blobs/protocol.hpp"
#include "store/blocks/protocol.hpp"
#include "store/blocks/readers.hpp"
#include "store/blocks/steps.hpp"
#include "store/blocks/transactions.hpp"
#include "store/blocks/waiters.hpp"
#include "store/catalog/allowances.hpp"
#include "store/catalog/belonging.hpp"
#include "store/catalog/rights.hpp"

namespace tarn::server {
namespace {

// What a request asks for.
struct Demand {
  catalog::Needs needs;
  std::vector<CallId> calls;  // Those that it speaks for, which must be its user's own.
  std::uint64_t bytes = 0;    // That it would leave unsaved on the node.

  void need(ArrayId array, Right right) {
    Right& needed = needs.arrays[array];
    needed = std::max(needed, right);
  }
  void add(const std::vector<ArrayId>& read) {
    for (const ArrayId array : read) need(array, Right::read);
  }
  void add(const std::vector<blocks::ArrayWrites>& writes) {
    for (const blocks::ArrayWrites& written : writes) need(written.array, Right::write);
  }
  void add(const blocks::Claim& claim) {
    for (const auto& [array, blocks] : claim.blocks) need(array, Right::read);
  }
  void add(const blocks::Part& part) {
    add(part.reads);
    add(part.writes);
    for (const ArrayId array : part.publication.arrays) need(array, Right::write);
    calls.push_back(part.transaction);
    if (part.locks) calls.push_back(*part.locks);
  }

  void add(const blocks::Element& request) {
    const bool writes = request.op.kind != blocks::ElementOp::Kind::kRead;
    need(request.op.array, writes ? Right::write : Right::read);
    if (writes) calls.push_back(request.call);
  }
  void add(const blocks::Read& request) {
    need(request.array, Right::read);
    needs.reads_any_replica = true;
  }
  void add(const blocks::Stage& request) {
    add(request.writes);
    calls.push_back(request.transaction);
    bytes = blocks::bytes_of(request.writes);
  }
  // A reader needs brief locks, or an array that keeps changing could starve its snapshots.
  void add(const blocks::Lock& request) {
    for (const ArrayId array : request.arrays)
      need(array, request.id.group == blocks::kBriefLock ? Right::read : Right::write);
    calls.push_back(request.id);
  }
  void add(const blocks::BeginClones& request) {
    needs.clones = request.clones;
    for (const auto& [clone, original] : request.clones) {
      need(clone, Right::write);
      need(original.array, Right::read);
    }
  }
  void add(const blocks::FinishClones& request) {
    for (const ArrayId clone : request.clones) need(clone, Right::write);
  }
  void add(const blocks::ExpectWriter& request) { need(request.array, Right::write); }
  void add(const blocks::Settle& request) {
    if (request.name.empty()) calls.push_back(request.call);
  }
  void add(const blocks::Observe& request) { add(request.arrays); }
  void add(const blocks::Poll& request) { add(request.arrays); }
  void add(const blocks::Validate& request) { add(request.claim); }
  void add(const blocks::Prepare& request) {
    add(request.part);
    bytes = blocks::bytes_of(request.part.writes);
  }
  void add(const blocks::CommitAlone& request) { add(request.part); }
  void add(const blocks::Decide& request) { calls.push_back(request.transaction); }
  void add(const blocks::Resolve& request) { calls.push_back(request.transaction); }
  void add(const blocks::Forget& request) { calls.push_back(request.transaction); }
  void add(const blocks::Unlock& request) { calls.push_back(request.id); }
  void add(const blocks::Renew& request) { calls = request.calls; }
  // Others can read a blob only through an array, and only its own transaction can put it in one.
  void add(const blobs::Upload& request) {
    calls.push_back(request.key.id.call);
    bytes = storage::round_up_to_page(request.blob.bytes.size() + 1);
  }
  void add(const blobs::ReadBack& request) { calls.push_back(request.key.id.call); }
  void add(const catalog::Change& request) { calls.push_back(request.call); }
  void add(const catalog::Settle& request) { calls.push_back(request.call); }
};

using Rule = Result<Demand> (*)(const Buffer& request);

template <class Message>
std::pair<net::Method, Rule> examined() {
  return {Message::kMethod, [](const Buffer& bytes) -> Result<Demand> {
            const auto request = net::parse<Message>(bytes);
            if (!request.ok()) return request.status();
            Demand demand;
            demand.add(*request);
            return demand;
          }};
}

// For a request that is harmless, or whose handler looks at the caller itself.
template <class Message>
std::pair<net::Method, Rule> open_to_all() {
  return {Message::kMethod, [](const Buffer&) -> Result<Demand> { return Demand{}; }};
}

Rule rule_for(net::Method method) {
  const std::map<net::Method, Rule> rules{examined<blobs::Upload>(),
                                          examined<blobs::ReadBack>(),
                                          examined<blocks::Element>(),
                                          examined<blocks::Observe>(),
                                          examined<blocks::Poll>(),
                                          examined<blocks::Read>(),
                                          examined<blocks::Validate>(),
                                          examined<blocks::Stage>(),
                                          examined<blocks::Prepare>(),
                                          examined<blocks::Decide>(),
                                          examined<blocks::CommitAlone>(),
                                          examined<blocks::Resolve>(),
                                          examined<blocks::Forget>(),
                                          examined<blocks::Lock>(),
                                          examined<blocks::ExpectWriter>(),
                                          examined<blocks::Unlock>(),
                                          examined<blocks::Settle>(),
                                          examined<blocks::Renew>(),
                                          examined<blocks::BeginClones>(),
                                          examined<blocks::FinishClones>(),
                                          examined<catalog::Change>(),
                                          examined<catalog::Settle>(),
                                          open_to_all<blocks::WasApplied>(),
                                          open_to_all<blocks::FreeSpace>(),
                                          open_to_all<blobs::GetStatus>(),
                                          open_to_all<catalog::GetMap>(),
                                          open_to_all<catalog::ReadMap>(),
                                          open_to_all<catalog::Open>(),
                                          open_to_all<catalog::List>(),
                                          open_to_all<catalog::NamesOf>(),
                                          open_to_all<catalog::ListDoubted>(),
                                          open_to_all<catalog::ReadCopy>(),
                                          open_to_all<catalog::ListDeleted>(),
                                          open_to_all<catalog::MakeRoom>(),
                                          open_to_all<catalog::ListUse>(),
                                          open_to_all<catalog::GetUnsaved>(),
                                          open_to_all<catalog::WithdrawClaim>(),
                                          open_to_all<catalog::SpreadDoubts>(),
                                          open_to_all<catalog::GetRightsVersion>(),
                                          open_to_all<catalog::Pause>(),
                                          open_to_all<catalog::FinishRemoval>(),
                                          open_to_all<catalog::AskStep>(),
                                          open_to_all<catalog::ListJobs>(),
                                          open_to_all<blocks::GetPatchRoom>()};
  if (const auto found = rules.find(method); found != rules.end()) return found->second;
  return [](const Buffer&) -> Result<Demand> {
    return fault(Code::kDenied, "a user may not send this request, which is for nodes");
  };
}

Status check_calls(const catalog::ClusterMap& map, const std::string& user,
                   const std::vector<CallId>& calls) {
  const UserNumber own = map.number_of(user);
  if (std::ranges::all_of(calls, [&](const CallId& call) { return user_of(call) == own; }))
    return {};
  return fault(Code::kDenied, "the call is another user's, so {} can't speak for it", user);
}

}  // namespace

void Gate::serve(net::Method method, net::Handler handler) {
  if (method == blocks::Renew::kMethod) {
    handler = [this, renew = std::move(handler)](const net::Caller& caller, Buffer bytes,
                                                 net::Responder respond) {
      bytes = named_.fill_in(caller.user, std::move(bytes), scheduler().now());
      if (caller.user.empty()) return renew(caller, std::move(bytes), std::move(respond));
      renew_what_is_allowed(catalog_().rights(), locked_by_, renew, caller, std::move(bytes),
                            std::move(respond));
    };
  }
  const auto guarded = std::make_shared<net::Handler>([this, rule = rule_for(method),
                                                       handler = std::move(handler)](
                                                          const net::Caller& caller, Buffer bytes,
                                                          net::Responder respond) {
    if (caller.role == net::Caller::Role::kNode && caller.user.empty())
      return handler(caller, std::move(bytes), std::move(respond));
    if (const Status standing = catalog_().belonging().standing(); !standing.ok())
      return respond(standing);
    Result<Demand> demand = rule(bytes);
    if (caller.user.empty()) {
      return catalog_().rights().check(
          {}, demand.ok() ? std::move(demand->needs) : catalog::Needs{},
          [=](const Status& own) { own.ok() ? handler(caller, bytes, respond) : respond(own); });
    }
    if (!demand.ok()) return respond(demand.status());
    // A node that has just started knows no users, and is still sent their requests by other
    // nodes.
    demand->needs.newest_map = !check_calls(catalog_().map(), caller.user, demand->calls).ok();
    const auto pass = [=, this, rights = rights_version(),
                       calls = std::move(demand->calls)](const Status& allowed) {
      Status status = allowed;
      if (status.ok() && rights != rights_version()) status = blocks::rights_have_changed();
      if (status.ok()) status = check_calls(catalog_().map(), caller.user, calls);
      status.ok() ? handler(caller, bytes, respond) : respond(status);
    };
    const auto check_rights = [=, this, needs = std::move(demand->needs)](const Status& fits) {
      fits.ok() ? catalog_().rights().check(caller.user, needs, pass) : respond(fits);
    };
    demand->bytes == 0 ? check_rights({})
                       : catalog_().allowances().admit(caller.user, demand->bytes, check_rights);
  });
  transport_.serve(method, std::bind_front(&Gate::run_until_rights_hold, this, guarded));
}

std::uint64_t Gate::rights_version() const {
  const catalog::ClusterMap& map = catalog_().map();
  return map.users.empty() ? 0 : map.version;
}

void Gate::run_until_rights_hold(const std::shared_ptr<net::Handler>& guarded,
                                 const net::Caller& caller, const Buffer& bytes,
                                 net::Responder respond) {
  if (rights_version() == 0) return (*guarded)(caller, bytes, std::move(respond));
  (*guarded)(
      caller, bytes,
      [=, this, rights = rights_version(), respond = std::move(respond)](Result<Payload> reply) {
        if (reply.code() != Code::kNotLeader || rights == rights_version())
          return respond(std::move(reply));
        run_until_rights_hold(guarded, caller, bytes, respond);
      });
}

}  // namespace tarn::server
