#include "store/catalog/service.hpp"

#include <spdlog/spdlog.h>

#include "store/blocks/protocol.hpp"
#include "store/blocks/split.hpp"
#include "store/catalog/allowances.hpp"
#include "store/catalog/belonging.hpp"
#include "store/catalog/broadcast.hpp"
#include "store/catalog/freezer.hpp"
#include "store/catalog/hidden_names.hpp"
#include "store/catalog/lengths.hpp"
#include "store/catalog/limits.hpp"
#include "store/catalog/pauses.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/reshaper.hpp"
#include "store/catalog/rights.hpp"
#include "store/catalog/selection.hpp"
#include "store/catalog/steward.hpp"
#include "store/catalog/tiers.hpp"
#include "store/catalog/topology.hpp"
#include "store/catalog/unfinished.hpp"

namespace tarn::catalog {
namespace {

constexpr Duration kRouterDeadline = std::chrono::seconds(3);
constexpr Duration kReportPause = std::chrono::milliseconds(100);
// The catalog may grow to this on disks that are too full for blobs.
constexpr std::size_t kTinyBytes = std::size_t{256} << 10;

// Room is made, and rights are taken away, however full the disks are.
bool is_always_taken(const Edit& edit) {
  const auto* share = std::get_if<Share>(&edit);
  return std::holds_alternative<Remove>(edit) || std::holds_alternative<ChangeMembers>(edit) ||
         std::holds_alternative<ChangeUser>(edit) || std::holds_alternative<Accept>(edit) ||
         std::holds_alternative<EndCopy>(edit) || std::holds_alternative<SaveStep>(edit) ||
         std::holds_alternative<ChangeJob>(edit) ||
         (share != nullptr && share->right != Right::write);
}

// Some reads need an array for their result, which they renew and soon remove.
bool is_for_a_result(const Edit& edit) {
  constexpr std::size_t kMostBytes = 1024;
  const auto* create = std::get_if<Create>(&edit);
  if (create != nullptr)
    return is_pending(create->array.name) && weight_of(create->array) <= kMostBytes;
  const auto* change = std::get_if<SetAttributes>(&edit);
  return change != nullptr && change->changes.empty();
}

bool uses_ledgers(const Edit& edit) {
  const auto* publish = std::get_if<Publish>(&edit);
  return std::holds_alternative<SaveStep>(edit) || std::holds_alternative<ChangeJob>(edit) ||
         std::holds_alternative<Reinstate>(edit) ||
         (publish != nullptr && !publish->step.name.empty());
}

bool adds_attributes(const Edit& edit) {
  return std::holds_alternative<Create>(edit) || std::holds_alternative<SetAttributes>(edit) ||
         std::holds_alternative<Amend>(edit) || std::holds_alternative<StartCopy>(edit);
}

// Earlier releases allowed an @, so their logs have such edits, and the operator may restore one.
Status check_names_given(const Edit& edit, const Directory& directory) {
  if (const auto* create = std::get_if<Create>(&edit)) return check_untagged(create->array.name);
  if (const auto* rename = std::get_if<Rename>(&edit)) return check_untagged(rename->to);
  if (const auto* publish = std::get_if<Publish>(&edit)) {
    for (const Rename& rename : publish->renames)
      if (Status status = check_untagged(rename.to);
          !status.ok() && !directory.open(rename.to, {}).ok())
        return status;
  }
  return {};
}

// Whether the edit's outcome may show that no array, or another one, has this name.
bool tells_of(const Edit& edit, std::string_view name) {
  const auto names = [name]<class Kind>(const Kind& one) {
    if constexpr (std::is_same_v<Kind, Create>) {
      return one.array.name == name;
    } else if constexpr (std::is_same_v<Kind, Rename>) {
      return one.from == name || one.to == name;
    } else if constexpr (std::is_same_v<Kind, Publish>) {
      return std::ranges::count(one.renames, name, &Rename::to) > 0;
    } else if constexpr (std::is_same_v<Kind, Share>) {
      // A removed array's handles keep their rights until every group has dropped it.
      return one.reach.is_prefix ? name.starts_with(one.name) : one.name == name;
    } else if constexpr (requires { one.name; }) {
      return one.name == name;
    } else {
      return !std::is_same_v<Kind, ChangeMembers> && !std::is_same_v<Kind, ChangeUser> &&
             !std::is_same_v<Kind, Amend> && !std::is_same_v<Kind, SaveStep> &&
             !std::is_same_v<Kind, ChangeJob>;
    }
  };
  return std::visit(names, edit);
}

bool vacates_a_name(const Edit& edit, const Directory& directory) {
  if (const auto* removal = std::get_if<Remove>(&edit))
    return !is_hidden(removal->name) && directory.open(removal->name, {}).code() != Code::kNotFound;
  const auto* publish = std::get_if<Publish>(&edit);
  return publish != nullptr && !publish->replacing.lengths.empty();
}

auto names_under(std::string_view prefix) {
  return [prefix](std::string_view name) { return name.starts_with(prefix); };
}

Result<blocks::ReadLayouts::Reply> read_layouts(const State& state,
                                                const blocks::ReadLayouts& request) {
  const ClusterMap& map = state.map();
  if (!has_group(map, request.tier))
    return fault(Code::kBusy, "the catalog knows of no such split");
  blocks::ReadLayouts::Reply layouts = state.directory().layouts_of(request.arrays);
  for (auto& [array, layout] : layouts) layout = in_tier(map, layout, tier_of(map, request.tier));
  return layouts;
}

ReadGrants::Reply read_grants(const Replica& replica, const ReadGrants& request) {
  const State& state = replica.state();
  ReadGrants::Reply reply{.version = state.map().version, .founding = replica.founding()};
  reply.own_ids = state.directory().own_ids();
  if (reply.version > request.known) reply.map = state.map();
  for (const ArrayId array : request.arrays)
    reply.grants.push_back(state.directory().grant_of(array));
  return reply;
}

}  // namespace

struct Service::Parts {
  Parts(net::Transport& transport, replication::Host& host, NodeId self, ClusterMap first,
        ServiceOptions given)
      : transport(transport),
        host(host),
        self(self),
        options(std::move(given)),
        cache(std::move(first), options.on_map),
        router(transport, cache.holders(), kRouterDeadline),
        belonging(self, transport.scheduler(), host, cache, router,
                  [this](std::uint64_t sign) { report_rollback(sign); }),
        rights(transport, cache, host),
        lengths(transport, cache),
        allowances(transport, self, cache, options),
        replica(host, transport, cache, options, [this] { on_leadership(); }),
        arbiter(transport.scheduler(), replica, router, [this] { janitor.take_up(); }),
        pauses(transport.scheduler()),
        janitor(transport, replica, cache, arbiter),
        unfinished(transport.scheduler(), replica, janitor),
        purger(transport, replica, janitor, unfinished, options.keep_deleted),
        freezer(replica, router),
        reshaper(transport, host, self, cache, router, options) {
    serve_reads();
    serve_jobs();
    serve_edits();
    serve_nodes();
  }

  void on_leadership() {
    leads_since = transport.scheduler().now();
    janitor.forget_what_was_spread();
    unfinished.forget();
    if (steward) std::exchange(steward, nullptr)->retire();
    if (!replica.leading()) return;
    steward = std::make_shared<Steward>(transport, replica, cache, janitor, purger, freezer, router,
                                        options);
    steward->wake();
  }

  // `read(user, message, done)` gives the reply.
  template <class Message, class Read>
  void serve_confirmed(Read read) {
    net::serve<Message>(
        transport, [this, read](const net::Caller& caller, Message message, auto done) {
          replica.confirm([=, this, user = caller.user](const Result<Nothing>& confirmed) {
            confirmed.ok() ? read(user, message, done) : done(confirmed.status());
          });
        });
  }

  template <class Message, class Handler>
  void serve_to_nodes(Handler handler) {
    net::serve<Message>(
        transport, [handler](const net::Caller& caller, Message message, auto done) {
          if (caller.role == net::Caller::Role::kNode) return handler(message, done);
          done(fault(Code::kDenied, "only nodes may send method {}", Message::kMethod));
        });
  }

  // Holds a reply back until no handle works of the arrays that have lost such names so far.
  template <class T>
  Done<T> once_vacated(const std::function<bool(std::string_view)>& includes, Done<T> done) {
    return janitor.after_removals(replica.state().directory().vacating(includes), std::move(done));
  }

  void serve_reads() {
    net::serve<GetMap>(transport, [this](const net::Caller&, GetMap request, auto done) {
      GetMap::Reply reply{.now_s = transport.scheduler().unix_seconds()};
      if (cache.map().version > request.known) reply.map = cache.map();
      done(std::move(reply));
    });
    net::serve<GetRightsVersion>(transport, [this](const net::Caller&, GetRightsVersion,
                                                   auto done) { done(rights.version()); });
    serve_confirmed<ReadMap>([this](const std::string&, ReadMap, const Done<ClusterMap>& done) {
      done(replica.state().map());
    });
    serve_confirmed<Open>(
        [this](const std::string& user, const Open& open, const Done<ArrayInfo>& reply) {
          unfinished.hear(open.name, user);
          const auto done = once_vacated([&](auto name) { return name == open.name; }, reply);
          Result<ArrayInfo> array = replica.state().directory().open(open.name, user);
          if (!array.ok()) return done(array);
          arbiter.bring_up_to_date(std::move(*array), done);
        });
    serve_confirmed<ListDoubted>([this](const std::string& user, ListDoubted, const auto& done) {
      done(replica.state().directory().list_doubted(user));
    });
    serve_confirmed<ReadCopy>([this](const std::string& user, ReadCopy asked, const auto& done) {
      done(replica.state().directory().copying(asked.token, user));
    });
    serve_confirmed<ListDeleted>(
        [this](const std::string& user, const ListDeleted& list, const auto& done) {
          once_vacated(names_under(list.prefix),
                       done)(replica.state().directory().list_deleted(list.prefix, user));
        });
    serve_confirmed<NamesOf>(
        [this](const std::string& user, const NamesOf& asked, const Done<NamesOf::Reply>& done) {
          const Directory& directory = replica.state().directory();
          if (asked.only_with_steps)
            if (Status ready = janitor.check_ledgers(); !ready.ok()) return done(ready);
          NamesOf::Reply names = directory.names_of(asked.arrays, user);
          std::erase_if(names, [&](const auto& item) {
            return asked.only_with_steps && !directory.ledgers().holds_steps(item.first);
          });
          done(std::move(names));
        });
    serve_confirmed<List>(
        [this](const std::string& user, List list, const Done<List::Reply>& reply) {
          const auto done = once_vacated(names_under(list.prefix), reply);
          const Edition now{self, leads_since.time_since_epoch().count(),
                            replica.state().directory().changes()};
          if (list.place && (list.place->edition.leader != self ||
                             list.place->edition.leads_since != now.leads_since))
            list.place.reset();
          List::Reply part = replica.state().directory().list(list, user);
          part.place.edition = now;
          std::vector<ArrayInfo> found = std::exchange(part.arrays, {});
          arbiter.bring_all_up_to_date(std::move(found),
                                       [done, part](Result<std::vector<ArrayInfo>> arrays) mutable {
                                         if (!arrays.ok()) return done(arrays.status());
                                         part.arrays = std::move(*arrays);
                                         done(std::move(part));
                                       });
        });
  }

  void serve_jobs() {
    serve_confirmed<AskStep>([this](const std::string& user, const AskStep& question,
                                    const Done<AskStep::Reply>& done) {
      if (Status ready = janitor.check_ledgers(); !ready.ok()) return done(ready);
      const auto reply = [answer = replica.state().directory().ask(question, user), done] {
        done(answer);
      };
      question.will_prepare ? pauses.await(ChangeJob{}, user, replica.state().directory(), reply)
                            : reply();
    });
    serve_confirmed<ListJobs>(
        [this](const std::string& user, ListJobs, const Done<JobRecords>& done) {
          if (Status ready = janitor.check_ledgers(); !ready.ok()) return done(ready);
          done(replica.state().directory().ledgers().records(user));
        });
  }

  void serve_edits() {
    net::serve<Change>(transport, [this](const net::Caller& caller, Change change, auto done) {
      if (Status status = check_edit(change.edit); !status.ok()) return done(Outcome{status});
      if (Status status = check_names_given(change.edit, replica.state().directory());
          !status.ok() && !caller.user.empty())
        return done(Outcome{status});
      if (Status ready = janitor.check_ledgers(); !ready.ok() && uses_ledgers(change.edit))
        return done(std::move(ready));
      if (Status room = check_room(change); !room.ok()) return done(std::move(room));
      if (auto* start = std::get_if<StartCopy>(&change.edit)) start->old_names.are_known = true;
      if (auto* undelete = std::get_if<Undelete>(&change.edit))
        undelete->old_names.are_known = undelete->choice.is_owners_last = true;
      if (auto* members = std::get_if<ChangeMembers>(&change.edit))
        members->arrival.token = transport.scheduler().random() | 1U;
      const auto entry = std::make_shared<const entry::Apply>(
          entry::Apply{std::move(change),
                       caller.user,
                       purger.keeping(),
                       {.are_coordinates_fixed = true, .has_room_for_restores = true}});
      prepare_for(entry, [=, this](const Status& ready) {
        if (!ready.ok()) return done(ready);
        pauses.await(entry->change.edit, entry->user, replica.state().directory(),
                     [=, this] { apply(entry, done); });
      });
    });
    serve_confirmed<Pause>([this](const std::string& user, const Pause& pause, const auto& done) {
      if (pause.kind != Pause::Kind::kQuestion)
        pauses.set(pause, user, replica.state().directory());
      done(Pause::Reply{pauses.is_behind(pause, user)});
    });
    net::serve<Settle>(transport, [this](const net::Caller&, Settle request, auto done) {
      replica.propose(entry::Settle{request.call}, [this, done](const Result<Outcome>& outcome) {
        if (!outcome.ok()) return done(outcome.status());
        if (outcome->status.code == Code::kExpired) return done(outcome->status);
        if (!outcome->status.ok()) return done(false);
        // It may have removed arrays or taken their names, and its outcome doesn't say which.
        once_vacated<bool>(names_under(""), done)(true);
      });
    });
    net::serve<TakeStock>(transport, [this](const net::Caller& caller, TakeStock, auto done) {
      if (caller.user.empty()) return janitor.take_stock(done);
      done(fault(Code::kDenied, "only the operator's key may ask for this"));
    });
    net::serve<SpreadDoubts>(transport, [this](const net::Caller&, SpreadDoubts, auto done) {
      if (steward) steward->wake();  // A group may have gone back to before its split.
      janitor.spread_doubts(done);
    });
    net::serve<MakeRoom>(transport, [this](const net::Caller& caller, MakeRoom request, auto done) {
      purger.make_room_for(request, caller.user, done);
    });
    serve_confirmed<ListUse>([this](const std::string& user, ListUse, const auto& done) {
      ListUse::Reply all = replica.state().directory().use();
      done(user.empty() ? all : ListUse::Reply{{user, all[user]}});
    });
    serve_confirmed<WithdrawClaim>(
        [this](const std::string& user, const WithdrawClaim& request, const auto& done) {
          arbiter.withdraw(request.array, request.transaction, user);
          done(Nothing{});
        });
    net::serve<FinishRemoval>(transport,
                              [this](const net::Caller&, FinishRemoval request, auto done) {
                                janitor.finish_removal(std::move(request.arrays), done);
                              });
  }

  // A change that is repeated is told its outcome, and one that is misdirected where to go.
  Status check_room(const Change& change) const {
    const State& state = replica.state();
    if (!replica.leading() || is_always_taken(change.edit) ||
        !state.outcomes().is_open(change.call))
      return {};
    return options.check_room(!adds_attributes(change.edit) || is_for_a_result(change.edit) ||
                              state.directory().bytes() + wire::encode_flat(change.edit).size() <=
                                  kTinyBytes);
  }

  // A removal that some group can't finish would hold up every listing that covers its name.
  void prepare_for(const std::shared_ptr<const entry::Apply>& entry,
                   const std::function<void(const Status&)>& then) {
    const Change& change = entry->change;
    if (!replica.leading() || !vacates_a_name(change.edit, replica.state().directory()) ||
        !replica.state().outcomes().is_open(change.call))
      return freezer.prepare_for(*entry, then);
    tell_groups(replica, router, HasSplit{}, [=, this](const Status& serve) {
      serve.ok() ? freezer.prepare_for(*entry, then) : then({Code::kNoMajority, serve.message});
    });
  }

  void apply(const std::shared_ptr<const entry::Apply>& entry, const Done<Outcome>& done) {
    replica.propose(*entry, [=, this](const Result<Outcome>& outcome) {
      if (!outcome.ok()) return done(outcome);
      if (outcome->status.code == Code::kExpired) return done(outcome->status);
      if (outcome->status.code == Code::kBusy && outcome->array != ArrayId{}) {
        return arbiter.await(outcome->array, [=, this](const Result<Nothing>& ended) {
          ended.ok() ? apply(entry, done) : done(ended.status());
        });
      }
      if (outcome->status.code == Code::kBusy) return done(outcome->status);
      const Edit& edit = entry->change.edit;
      const auto* removal = std::get_if<Remove>(&edit);
      if (std::holds_alternative<Amend>(edit) || std::holds_alternative<EndCopy>(edit) ||
          (removal != nullptr && removal->manner.is_final))
        janitor.take_up();
      if (std::holds_alternative<ChangeMembers>(edit) && steward) steward->wake();
      const bool changes_rights =
          std::holds_alternative<Share>(edit) || std::holds_alternative<ChangeUser>(edit);
      std::vector<ArrayId> arrays =
          replica.state().directory().vacating([&](auto name) { return tells_of(edit, name); });
      // The caller finishes its own removals.
      std::erase_if(arrays, [&, publish = std::get_if<Publish>(&edit)](ArrayId array) {
        return array == outcome->array ||
               (publish != nullptr && publish->replacing.lengths.contains(array));
      });
      const auto reply = janitor.after_removals(std::move(arrays), done);
      changes_rights && outcome->status.ok() ? announce(*outcome, reply) : reply(outcome);
    });
  }

  // If this node stops leading, the caller repeats its request to the next, which announces it.
  void announce(const Outcome& outcome, const Done<Outcome>& done) const {
    const auto then = [outcome, done](bool heard) {
      heard ? done(outcome) : done(blocks::not_leader(kCatalogGroup, std::nullopt));
    };
    steward ? steward->announce(then) : then(false);
  }

  void report(const blocks::Loss& loss) {
    router.call(blocks::AskDoubts{loss}, [this, loss](const Result<blocks::Doubts>& heard) {
      if (!heard.ok()) transport.scheduler().after(kReportPause, [this, loss] { report(loss); });
    });
  }

  void report_rollback(std::uint64_t sign) {
    if (!rollbacks.insert(sign).second) return;
    spdlog::error(
        "some nodes' disks have gone back, and lack saved writes. Every array is put in doubt");
    report(blocks::Loss::of_rollback(sign));
  }

  // Replicas that are coming or going don't count. A move that can't fit is given up.
  bool is_nearly_full() const {
    if (!options.disk_needs_room()) return false;
    const ClusterMap& map = cache.map();
    const storage::Usage usage = options.disk_usage();
    std::uint64_t passing = 0;
    for (const auto& [group, bytes] : usage.bytes)
      if (has_group(map, group) && !is_retired(map, group) &&
          !contains(replicas_of(map, group), self))
        passing += bytes;
    return passing == 0 || usage.room.value_or(0) + passing < usage.margin;
  }

  bool is_short_for(RoomFor need) const {
    if (is_nearly_full()) return true;
    if (need == RoomFor::kUpkeep) return false;
    return options.disk_has_just_refused() || host.log_health().code == Code::kNoSpace ||
           (need == RoomFor::kWorker && options.disk_was_short_lately());
  }

  blocks::Leftovers shortage_for(const IsShortOfRoom& question) const {
    blocks::Leftovers left;
    if (!question.arrays.empty()) left = options.leftovers(question.arrays);
    left.unsaved = allowances.measure();
    BytesByUser uploads = options.uploads();
    const auto has_many = [&](UserNumber user) { return uploads[user] > left.kHarmlessBytes; };
    std::set<std::string> uploaders;
    if (has_many(UserNumber{})) uploaders.emplace();
    for (const auto& [name, user] : cache.map().users)
      if (has_many(user.number)) uploaders.insert(name);
    left.has_ended_workers = options.take_disk_below(question.program_class, uploaders);
    return left;
  }

  void serve_nodes() {
    serve_to_nodes<ReadGrants>(
        [this](const ReadGrants& request, const Done<ReadGrants::Reply>& done) {
          replica.confirm([=, this](const Result<Nothing>& confirmed) {
            confirmed.ok() ? done(read_grants(replica, request)) : done(confirmed.status());
          });
        });
    serve_to_nodes<ReadLengths>(
        [this](const ReadLengths& request, const Done<ReadLengths::Reply>& done) {
          replica.confirm([=, this](const Result<Nothing>& confirmed) {
            if (!confirmed.ok()) return done(confirmed.status());
            const State& state = replica.state();
            done(ReadLengths::Reply{replica.era(), state.directory().lengths_of(request.arrays)});
          });
        });
    serve_to_nodes<blocks::ReadLayouts>([this](const blocks::ReadLayouts& request,
                                               const Done<blocks::ReadLayouts::Reply>& done) {
      replica.confirm([=, this](const Result<Nothing>& confirmed) {
        confirmed.ok() ? done(read_layouts(replica.state(), request)) : done(confirmed.status());
      });
    });
    serve_to_nodes<Probe>([this](const Probe& probe, const Done<ProbeReply>& done) {
      if (probe.founding != host.founding())
        return done(fault(Code::kUnreachable, "the node is of another founding of the cluster"));
      if (const auto map = wire::decode<ClusterMap>(probe.map)) cache.learn(*map);
      if (cache.map().version >= probe.version) {
        rights.note_map_is_fresh();
        belonging.remember_map();
      }
      if (Status standing = belonging.standing(); !standing.ok()) return done(std::move(standing));
      rights.note_own(probe.next_ids);
      lengths.note_leader(probe.era, probe.next_ids);
      reshaper.drop_departed();
      proven_version = std::max(proven_version, probe.version);
      const Time now = transport.scheduler().now();
      if (probe.absences) absences = {*probe.absences, now};
      done(ProbeReply{cache.map().version,
                      host.log_health().ok() && !options.disk_hangs(),
                      options.disk_is_full(),
                      reshaper.astray(),
                      reshaper.misjudged(),
                      {options.disk_bytes(), options.threads},
                      is_nearly_full(),
                      proven_version,
                      absences && !probe.absences
                          ? std::optional(absences->first.after(now - absences->second))
                          : std::nullopt,
                      options.disk_usage()});
    });
    serve_to_nodes<IsShortOfRoom>(
        [this](const IsShortOfRoom& question, const Done<IsShortOfRoom::Reply>& done) {
          done(question.is_for_moves || is_short_for(question.need) ? shortage_for(question)
                                                                    : IsShortOfRoom::Reply());
        });
    serve_to_nodes<ReadWritable>(
        [this](const ReadWritable& asked, const Done<std::uint64_t>& done) {
          replica.confirm([=, this](const Result<Nothing>& confirmed) {
            if (!confirmed.ok()) return done(confirmed.status());
            done(replica.state().directory().bytes_writable_by(asked.user));
          });
        });
    serve_to_nodes<blocks::AskDoubts>(std::bind_front(&Janitor::answer, &janitor));
    serve_to_nodes<Reshape>([this](const Reshape& request, const Done<bool>& done) {
      reshaper.reshape(request, done);
    });
    serve_to_nodes<HasSplit>(std::bind_front(&Reshaper::has_split, &reshaper));
    serve_to_nodes<HasLeft>([this](const HasLeft& request, const Done<bool>& done) {
      reshaper.has_left(request, done);
    });
    serve_to_nodes<CheckReplica>([this](const CheckReplica& request, const Done<>& done) {
      reshaper.check_replica(request, done);
    });
  }

  net::Transport& transport;
  replication::Host& host;
  NodeId self;
  Time leads_since{};
  ServiceOptions options;
  MapCache cache;
  blocks::Router router;
  Belonging belonging;
  Rights rights;
  Lengths lengths;
  Allowances allowances;
  Replica replica;
  Arbiter arbiter;
  Pauses pauses;
  Janitor janitor;
  Unfinished unfinished;
  Purger purger;
  Freezer freezer;
  Reshaper reshaper;
  std::uint64_t proven_version = 0;
  std::set<std::uint64_t> rollbacks;                  // That it has reported.
  std::optional<std::pair<Absences, Time>> absences;  // With when it heard of them.
  std::shared_ptr<Steward> steward;                   // Only while this node leads the catalog.
};

Service::Service(net::Transport& transport, replication::Host& host, NodeId self, ClusterMap first,
                 ServiceOptions options)
    : parts_(std::make_unique<Parts>(transport, host, self, std::move(first), std::move(options))) {
}

Service::~Service() = default;

std::unique_ptr<replication::StateMachine> Service::make_state_machine() {
  return parts_->replica.make_state_machine();
}

const ClusterMap& Service::map() const { return parts_->cache.map(); }

void Service::read_last_map() {
  parts_->belonging.read_last_map(parts_->replica.state().map());
  const auto& map = parts_->belonging.remembered();
  if (map && !parts_->host.label(replication::Label::kMap).empty())
    parts_->proven_version = map->version;
}

void Service::recall_map() {
  if (const auto& map = parts_->belonging.remembered()) parts_->cache.learn(*map);
}

void Service::recall_map(const ClusterMap& map) { parts_->cache.learn(map); }

void Service::has_left(GroupId group, NodeId node, Done<bool> done) {
  parts_->router.call(HasLeft{group, node}, std::move(done));
}

void Service::report_rollback(std::uint64_t sign) {
  if (!parts_->belonging.may_be_forgotten()) parts_->report_rollback(sign);
}

Belonging& Service::belonging() { return parts_->belonging; }

void Service::tidy() { parts_->janitor.note_idleness(); }

Allowances& Service::allowances() { return parts_->allowances; }

Rights& Service::rights() { return parts_->rights; }

Lengths& Service::lengths() { return parts_->lengths; }

}  // namespace tarn::catalog
