#include "store/blocks/service.hpp"

#include <algorithm>
#include <map>

#include "store/blocks/collector.hpp"
#include "store/blocks/finisher.hpp"
#include "store/blocks/folder.hpp"
#include "store/blocks/lost_blocks.hpp"
#include "store/blocks/request_checks.hpp"
#include "store/blocks/requests.hpp"

namespace tarn::blocks {
namespace {

// For the node's own calls to other groups, which are made again at a later tick if they fail.
constexpr Duration kDeadline = std::chrono::seconds(3);
// Begins the leases in the log. Those of any other form are of programs that can't talk to this
// build. The first form began with a count, which is never so large.
constexpr std::uint64_t kFormOfLeases = (std::uint64_t{1} << 63) + 2;

template <class Message>
constexpr bool kOnlyFromNodes =
    std::is_same_v<Message, DropArray> || std::is_same_v<Message, Abandon> ||
    std::is_same_v<Message, ReviewDoubts> || std::is_same_v<Message, ListHoldings> ||
    std::is_same_v<Message, Divide>;

class ReplicaMachine final : public replication::StateMachine {
 public:
  explicit ReplicaMachine(std::shared_ptr<Replica> replica) : replica_(std::move(replica)) {}
  ~ReplicaMachine() override { replica_->retire(); }

  Buffer apply(LogIndex index, const Buffer& entry) override {
    return replica_->apply(index, entry);
  }
  void begin_era(LogIndex index, std::uint64_t token) override {
    replica_->begin_era(index, token);
  }
  Payload save() const override { return {replica_->save()}; }
  Status restore(LogIndex index, Buffer saved) override { return replica_->restore(index, saved); }
  void on_leadership(bool leading) override { replica_->on_leadership(leading); }
  std::vector<replication::Birth> take_births() override { return replica_->take_births(); }
  replication::Descent descent() const override {
    const Family& family = replica_->state().family();
    replication::Descent descent{.has_split = family.is_retired()};
    for (const auto& [forebear, last] : family.forebears) descent.forebears.push_back(forebear);
    return descent;
  }
  bool lacks_data() const override {
    return std::ranges::any_of(replica_->state().versions().current_blobs(),
                               [](const auto& block) { return blobs::is_given_up(block.first); });
  }

 private:
  std::shared_ptr<Replica> replica_;
};

// A replica and the chores that keep it tidy.
struct Member {
  std::shared_ptr<Replica> replica;
  std::shared_ptr<Collector> collector = std::make_shared<Collector>(replica);
  std::shared_ptr<Finisher> finisher = std::make_shared<Finisher>(replica);
  std::shared_ptr<Folder> folder = std::make_shared<Folder>(replica);
};

void make_private(std::string& name, const std::string& user) { name = private_name(name, user); }

// A request that is repeated is only told its outcome, and needs no check.
Handles handles_of(const GroupState& state, const Element& request) {
  if (request.op.kind != ElementOp::Kind::kRead && state.is_closed(request.call)) return {};
  return {{{request.op.array, request.op.handle.length}}};
}

template <class Message>
Handles handles_of(const GroupState& state, const Message& request) {
  Handles handles;
  if constexpr (requires { request.lengths; }) {
    for (std::size_t k = 0; k < std::min(request.arrays.size(), request.lengths.size()); ++k)
      handles.lengths[request.arrays[k]] = request.lengths[k];
  } else if constexpr (requires { request.part; }) {
    const Part& part = request.part;
    if (state.is_closed(part.transaction) || state.transactions().is_prepared(part.transaction))
      return {};
    for (const auto& [array, blocks] : state.transactions().footprint_of(part).writes) {
      if (const auto found = part.handles.lengths.find(array); found != part.handles.lengths.end())
        handles.lengths.insert(*found);
    }
    if (part.extension.array != ArrayId{}) handles.claim = {part.extension.array, part.transaction};
  }
  return handles;
}

void add_written(Replica& /*replica*/, const Element& request, Handles& handles) {
  if (request.op.kind == ElementOp::Kind::kRead || handles.empty()) return;
  handles.written[request.op.array].blocks.add(request.op.block);
  handles.written[request.op.array].largest = request.op.shape.bytes();
}

template <class Message>
void add_written(Replica& replica, const Message& request, Handles& handles) {
  if constexpr (requires { request.part; }) {
    const CallId& call = request.part.transaction;
    const Transactions& open = replica.state().transactions();
    if (replica.state().is_closed(call) || open.is_prepared(call)) return;
    const auto add = [&](const ArrayWrites& writes) {
      auto& [blocks, largest] = handles.written[writes.array];
      largest = std::max(largest, writes.shape.bytes());
      for (const auto& [block, patch] : writes.patched) blocks.add(block);
      for (const auto& [block, blob] : writes.replaced) {
        blocks.add(block);
        const std::uint64_t size = replica.node().blobs.store().size_of({request.group, blob});
        largest = std::max(largest, size - std::min(size, storage::kPageSize));  // With a heading.
      }
    };
    std::ranges::for_each(request.part.writes, add);
    if (const auto staged = open.writes().find(call); staged != open.writes().end())
      for (const auto& [batch, writes] : staged->second.batches) std::ranges::for_each(writes, add);
  }
}

}  // namespace

struct Service::Parts {
  Surroundings node;
  CheckHandles check_handles;
  std::map<GroupId, Member> members{};
  HotBlocks hot{node.scheduler.now()};
  std::uint64_t refused_for_space = 0;  // At the last tick.
  bool has_read_leases = false;

  template <class... Messages>
  void serve(net::Transport& transport) {
    (net::serve<Messages>(transport,
                          [this](const net::Caller& caller, Messages request, auto done) {
                            dispatch(caller, std::move(request), std::move(done));
                          }),
     ...);
  }

  template <class Message>
  void dispatch(const net::Caller& caller, Message request, Done<typename Message::Reply> done) {
    if (kOnlyFromNodes<Message> && caller.role != net::Caller::Role::kNode) {
      return done(fault(Code::kDenied, "only a node may send request {}", Message::kMethod));
    }
    if (Status checked = check(request); !checked.ok()) return done(std::move(checked));
    const auto member = members.find(request.group);
    if (member == members.end() || member->second.replica->retired()) {
      return done(not_leader(request.group, std::nullopt));
    }
    if constexpr (std::is_same_v<Message, WasApplied>) {
      make_private(request.name,
                   caller.role == net::Caller::Role::kNode ? request.user : caller.user);
    } else if constexpr (requires { request.name; }) {
      make_private(request.name, caller.user);
    }
    if constexpr (requires { request.part; }) make_private(request.part.receipt.name, caller.user);
    if constexpr (std::is_same_v<Message, Element>) hot.count(request.op.array, request.op.block);
    if constexpr (std::is_same_v<Message, Read>) {
      for (const BlockWanted& wanted : request.wanted) hot.count(request.array, wanted.block);
    }
    const std::shared_ptr<Replica>& replica = member->second.replica;
    Handles handles = replica->leading() ? handles_of(replica->state(), request) : Handles{};
    if (replica->leading() && !caller.user.empty()) {
      handles.user = caller.user;
      handles.group = request.group;
      add_written(*replica, request, handles);
    }
    if (handles.empty() || !check_handles)
      return answer(*replica, std::move(request), std::move(done));
    const std::optional<Handles::Claim> claim = handles.claim;
    check_handles(std::move(handles), [replica, claim, rights = node.options.rights_version(),
                                       request = std::move(request),
                                       done = std::move(done)](const Status& fits) mutable {
      if (rights != replica->node().options.rights_version()) return done(rights_have_changed());
      if (fits.ok()) return answer(*replica, std::move(request), std::move(done));
      if (fits.code != Code::kConflict || !claim) return done(fits);
      // Only the log can say that no other copy of the request has taken effect.
      replica->propose(Abandon{replica->group(), {claim->transaction}},
                       [replica, request, done](const Result<Bits>& logged) {
                         logged.ok() ? answer(*replica, request, done) : done(logged.status());
                       });
    });
  }

  std::vector<Replica*> replicas_in(const RangeSet& groups) const {
    std::vector<Replica*> replicas;
    for (const auto& [group, member] : members) {
      if (groups.contains(number(group)) && !member.replica->retired())
        replicas.push_back(member.replica.get());
    }
    return replicas;
  }

  void dispatch(const net::Caller& /*caller*/, const Poll& request, Done<Poll::Reply> done) {
    if (Status checked = check(request); !checked.ok()) return done(std::move(checked));
    const std::vector<Replica*> replicas = replicas_in(request.groups);
    const auto leader = std::ranges::find_if(replicas, &Replica::leading);
    if (leader == replicas.end() || !check_handles)
      return answer(replicas, request, std::move(done));
    check_handles(handles_of((*leader)->state(), request),
                  [this, request, done = std::move(done)](const Status& fits) {
                    fits.ok() ? answer(replicas_in(request.groups), request, done) : done(fits);
                  });
  }

  void dispatch(const net::Caller& caller, Renew request, const Done<>& done) {
    for (const CallId& call : request.calls) node.leases.renew(call);
    if (request.is_repeat)
      return done(fault(Code::kNotFound, "the node has forgotten the snapshots"));
    const Reader reader{.holder = request.holder,
                        .user = caller.user,
                        .program_class = class_of(caller, request),
                        .is_backup = request.is_backup};
    const Status news = node.leases.renew(
        reader, request.sequence, within(std::move(request.snapshots), groups_with_versions()));
    news.ok() ? done(Nothing{}) : done(news);
  }

  template <class Message>
  ProgramClass class_of(const net::Caller& caller, const Message& request) const {
    return std::min(request.program_class, node.options.highest_class(caller.user));
  }

  std::vector<Leases::OldVersions> old_versions() const {
    std::vector<Leases::OldVersions> old;
    for (const auto& [group, member] : members) {
      std::map<std::tuple<ArrayId, LogIndex, LogIndex>, std::uint64_t> bytes;
      member.replica->state().versions().for_each_old_blob(
          [&, group = group](ArrayId array, LogIndex since, LogIndex until, const BlobId& blob) {
            bytes[{array, since, until}] += node.blobs.store().size_of({group, blob});
          });
      for (const auto& [key, blocks] : member.replica->remains().all()) {
        const auto [array, at] = key;
        for (const auto& [block, version] : blocks)
          if (version.blob)
            bytes[{array, at, at + 1}] += node.blobs.store().size_of({group, *version.blob});
      }
      std::vector groups{group};
      for (const auto& [forebear, last] : member.replica->state().family().forebears)
        groups.push_back(forebear);
      for (const auto& [key, size] : bytes)
        old.push_back({groups, std::get<0>(key), std::get<1>(key), std::get<2>(key), size});
    }
    return old;
  }

  std::vector<Reader> readers() const { return node.leases.readers_of(old_versions()); }

  void dispatch(const net::Caller& caller, const FreeSpace& request, const Done<bool>& done) {
    if (caller.role == net::Caller::Role::kWorker)
      return done(fault(Code::kDenied, "only a program can ask for space"));
    if (!node.blobs.was_full_lately()) return done(false);
    const ProgramClass own_class = class_of(caller, request);
    const auto is_peer = [&](const Reader& reader) {
      return reader.program_class == own_class && !reader.is_backup;
    };
    std::vector<Reader> others = readers();
    std::erase_if(others, [&](const Reader& reader) { return reader.holder == request.holder; });
    std::uint64_t own_bytes = 0;
    for (const Reader& reader : others)
      if (is_peer(reader) && reader.user == caller.user)
        own_bytes = std::max(own_bytes, reader.bytes);
    std::map<std::string, std::uint64_t> bytes_of;
    for (const Reader& reader : others) bytes_of[reader.user] += reader.bytes;
    std::uint32_t taken = 0;
    for (const Reader& reader : others) {
      if (taken == request.readers || reader.program_class > own_class) break;
      if (is_peer(reader) && (reader.user == caller.user || bytes_of[reader.user] < own_bytes))
        continue;
      node.leases.take_snapshots(
          reader.holder,
          fault(Code::kSnapshotLost,
                "a step has lost its snapshot. It kept {} MiB of old versions on a full disk, "
                "which a write of {} needed",
                reader.bytes >> 20, caller.user.empty() ? "the operator" : caller.user));
      ++taken;
    }
    done(taken > 0);
  }

  void dispatch(const net::Caller& caller, const IsRenewed& request, const Done<bool>& done) {
    if (caller.role != net::Caller::Role::kNode)
      return done(fault(Code::kDenied, "only a node may ask about a lease"));
    done(node.leases.was_renewed(request.call, node.options.lease));
  }

  void dispatch(const net::Caller& caller, const ListLeases& request,
                const Done<ListLeases::Reply>& done) {
    if (caller.role != net::Caller::Role::kNode)
      return done(fault(Code::kDenied, "only a node may ask about a lease"));
    done(node.leases.list(request.groups));
  }

  // Folding stops at the budget, so there must be room above it.
  void dispatch(const net::Caller& /*caller*/, GetPatchRoom /*request*/,
                const Done<GetPatchRoom::Reply>& done) {
    const std::size_t most = node.options.patch_budget / 2 * 3;
    GetPatchRoom::Reply room;
    for (const auto& [group, member] : members)
      room[group] = most - std::min(most, member.replica->state().versions().patched_elements());
    done(std::move(room));
  }

  // Those under whose IDs a snapshot may name the versions that are here.
  std::set<GroupId> groups_with_versions() const {
    std::set<GroupId> groups;
    for (const auto& [group, member] : members) {
      groups.insert(group);
      for (const auto& [forebear, last] : member.replica->state().family().forebears)
        groups.insert(forebear);
    }
    return groups;
  }

  void remove_retired() {
    std::erase_if(members, [](const auto& item) {
      Replica& replica = *item.second.replica;
      if (replica.retired()) replica.on_leadership(false);
      return replica.retired();
    });
  }

  void take_stock() {
    const auto is_due = [](const auto& item) { return !item.second.replica->has_taken_stock(); };
    if (std::ranges::none_of(members, is_due)) return;
    for (const replication::ReplicaStatus& status : node.host.status()) {
      const auto member = members.find(status.group);
      if (member != members.end()) member->second.replica->take_stock(status);
    }
  }

  // Call it once the host has read its log.
  void read_leases() {
    if (std::exchange(has_read_leases, true)) return;
    const auto logged = wire::decode<std::pair<std::uint64_t, ListLeases::Reply>>(
        Buffer::adopt(node.host.label(replication::Label::kLeases)));
    if (!logged || logged->first != kFormOfLeases) return;
    for (const Leases::Lent& lent : logged->second) node.leases.adopt(lent);
  }

  // A holder that is paused can't tell a restarted node of its snapshots.
  void log_leases() {
    if (members.empty() || !node.host.log_health().ok() || node.blobs.was_full_lately()) return;
    const ListLeases::Reply silent = node.leases.list_silent();
    node.host.set_label(
        replication::Label::kLeases,
        silent.empty() ? ""
                       : std::string(wire::encode_flat(std::tie(kFormOfLeases, silent)).text()));
  }

  void tick() {
    node.leases.tick();
    // A program that was killed must not keep others from saving.
    const std::uint64_t refused = node.blobs.store().counters().refused_for_space;
    if (std::exchange(refused_for_space, refused) != refused) node.leases.drop_silent_holders();
    log_leases();
    node.cache.tick();
    if (!members.empty()) node.room.tick();  // The blob service has started by then.
    hot.tick(node.scheduler.now());
    remove_retired();
    take_stock();
    for (const auto& [group, member] : members) {
      member.replica->tick();
      member.collector->tick();
      member.finisher->tick();
      member.folder->run();
    }
    node.scheduler.after(node.options.tick, [this] { tick(); });
  }
};

Service::Service(NodeId self, net::Transport& transport, replication::Host& host,
                 blobs::Service& blobs, ReplicasOf replicas_of, ServiceOptions options,
                 CheckHandles check_handles, std::function<void(GroupId)> on_elected)
    : parts_(new Parts{{options,
                        transport,
                        transport.scheduler(),
                        host,
                        blobs,
                        Router(transport, std::move(replicas_of), kDeadline),
                        {self, transport, host, blobs},
                        std::move(on_elected)},
                       std::move(check_handles)}) {
  parts_->serve<Element, Observe, Poll, Read, Validate, Stage, Prepare, Decide, CommitAlone,
                Resolve, Forget, Lock, Unlock, Settle, WasApplied, DropArray, Renew, Abandon,
                GiveUpLost, ReviewDoubts, ListHoldings, ExpectWriter, IsRenewed>(transport);
  parts_->serve<FreeSpace, ListLeases>(transport);
  parts_->serve<GetPatchRoom, Divide, BeginClones, FinishClones>(transport);
  parts_->serve<ListStamps, ListNames, Freeze>(transport);
  parts_->tick();
}

Service::~Service() = default;

std::unique_ptr<replication::StateMachine> Service::make_state_machine(GroupId group) {
  parts_->read_leases();
  if (const auto old = parts_->members.extract(group)) {
    old.mapped().replica->on_leadership(false);
    parts_->node.blobs.set_references(group, {});
  }
  const auto replica = std::make_shared<Replica>(group, parts_->node);
  parts_->members.emplace(group, Member{replica});
  return std::make_unique<ReplicaMachine>(replica);
}

std::set<GroupId> Service::incomplete() {
  parts_->take_stock();
  std::set<GroupId> groups;
  for (const auto& [group, member] : parts_->members) {
    if (!member.replica->is_complete()) groups.insert(group);
  }
  return groups;
}

std::vector<ArrayId> Service::locked_by(const CallId& lock) const {
  std::vector<ArrayId> arrays;
  for (const auto& [group, member] : parts_->members) {
    for (const auto& [array, holder] : member.replica->state().locks().holders())
      if (holder == lock) arrays.push_back(array);
  }
  return arrays;
}

void Service::tidy() {
  parts_->node.leases.note_idleness();
  parts_->remove_retired();
  for (const auto& [group, member] : parts_->members) member.collector->hurry();
  parts_->node.blobs.store().flush();
}

std::vector<BlobId> Service::blobs_in_use(GroupId group) const {
  const auto member = parts_->members.find(group);
  if (member == parts_->members.end()) return {};
  return member->second.replica->state().blobs_in_use();
}

std::vector<Reader> Service::readers() const { return parts_->readers(); }

Leftovers Service::leftovers(const std::set<ArrayId>& arrays) const {
  Leftovers left = parts_->node.leases.account_for(parts_->old_versions());
  const blobs::Service& blobs = parts_->node.blobs;
  for (const auto& [group, member] : parts_->members) {
    for (const auto& [blob, sharers] : member.replica->state().versions().blobs_of(arrays)) {
      if (blobs.count_references(group, blob) > sharers.size()) continue;
      for (const ArrayId array : sharers)
        left.of_arrays[array] += blobs.store().size_of({group, blob}) / sharers.size();
    }
    for (const auto& [blob, block] : member.replica->state().versions().current_blobs())
      left.current[block.array] += blobs.store().size_of({group, blob});
  }
  left.margin = blobs.store().usage().margin;
  return left;
}

// A closed call's blobs, which include released versions, are about to be erased.
std::map<UserNumber, std::uint64_t> Service::uploads() const {
  const blobs::Service& blobs = parts_->node.blobs;
  std::map<UserNumber, std::uint64_t> bytes;
  for (const auto& [group, member] : parts_->members) {
    const GroupState& state = member.replica->state();
    for (const auto& unsaved : {blobs.unreferenced(group), state.transactions().blobs()}) {
      for (const BlobId& blob : unsaved) {
        if (state.is_closed(blob.call)) continue;
        bytes[user_of(blob.call)] +=
            storage::round_up_to_page(blobs.store().size_of({group, blob}));
      }
    }
    // An upload may be answered before this node's own copy is written.
    for (const auto& [blob, size] : blobs.arriving(group))
      if (!state.is_closed(blob.call)) bytes[user_of(blob.call)] += storage::round_up_to_page(size);
    for (const auto& [call, staged] : state.transactions().writes())
      bytes[user_of(call)] += staged.bytes;
  }
  return bytes;
}

std::map<GroupId, Estate> Service::estates() const {
  std::map<GroupId, Estate> estates;
  for (const auto& [group, member] : parts_->members) {
    if (!member.replica->retired()) estates[group] = estate_of(*member.replica);
  }
  return estates;
}

void Service::begin_from(GroupId forebear, GroupId heir, std::vector<NodeId> voters) {
  const auto replica = parts_->members.at(forebear).replica;
  bequeath(*replica, heir, std::move(voters),
           [&host = parts_->node.host, replica](const Result<replication::Birth>& birth) {
             if (birth.ok()) host.begin_again(*birth, estate_of(*replica).is_undivided);
           });
}

RoomGuard& Service::room() { return parts_->node.room; }

const std::vector<HotBlock>& Service::hot_blocks() const { return parts_->hot.hottest(); }

}  // namespace tarn::blocks
