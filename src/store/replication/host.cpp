#include "store/replication/host.hpp"

#include <spdlog/spdlog.h>

#include <deque>
#include <set>

#include "store/replication/membership.hpp"
#include "store/replication/replica.hpp"
#include "store/storage/checksum.hpp"
#include "store/storage/log.hpp"

namespace tarn::replication {
namespace {

constexpr Duration kLongestTurn = std::chrono::milliseconds(20);

// Whether the sender takes the receiver for a member: newly added, or its disk was emptied. Only a
// leader's word is current, so no other brings back a replica that was dropped.
bool calls_for_replica(const Message& message, bool was_dropped) {
  if (std::holds_alternative<Append>(message.body)) return true;
  const auto* query = std::get_if<Query>(&message.body);
  return !was_dropped &&
         (query != nullptr ? query->to_voter : std::holds_alternative<VoteRequest>(message.body));
}

bool may_be_first_contact(const Message& message) {
  const auto* append = std::get_if<Append>(&message.body);
  return append != nullptr ? append->entries.empty() && !append->routine
                           : calls_for_replica(message, false);
}

bool is_whole(const Record& record) {
  if (const auto* update = std::get_if<Update>(&record)) return update->whole;
  const auto* checkpoint = std::get_if<Checkpoint>(&record);
  return checkpoint == nullptr || checkpoint->update.whole;
}

class NodeHost final : public Host {
 public:
  NodeHost(NodeId self, net::Transport& transport, storage::Disk& disk, StateMachineFactory factory,
           HostOptions options)
      : self_(self),
        transport_(transport),
        scheduler_(transport.scheduler()),
        factory_(std::move(factory)),
        options_(options),
        origin_(disk.origin()),
        log_(scheduler_, disk, options.segment_bytes, [this](GroupId id) { checkpoint(id); }) {}

  void start(Provenance provenance, Done<> done) override {
    log_.open(
        [this, provenance, done = std::move(done)](Result<storage::Log::Histories> histories) {
          const Status status = histories.ok() ? load(*histories, provenance) : histories.status();
          if (!status.ok()) return done(status);
          begin_serving();
          done(Nothing{});
        });
  }

  void set_founding(FoundingId founding) override {
    founding_ = founding;
    // What they have said so far went unheard.
    for (const auto& [group, replica] : replicas_) touch(group)->raft().tick();
  }

  FoundingId founding() const override { return founding_; }

  void set_label(Label which, std::string label) override {
    if (this->label(which) == label) return;
    log_.append(encode_label(group_of(which), label), [] {});
    labels_[group_of(which)] = std::move(label);
  }

  std::string label(Label which) const override {
    const auto found = labels_.find(group_of(which));
    return found != labels_.end() ? found->second : std::string();
  }

  const Entries* entries(GroupId group) const override {
    const Replica* replica = find(group);
    return replica != nullptr ? &replica->raft().entries() : nullptr;
  }

  void bootstrap(GroupId group, std::vector<NodeId> voters) override {
    if (!started_) {
      first_voters_[group] = std::move(voters);
    } else if (!dropped_.contains(group)) {
      touch_or_add(group).raft().assume_voters(std::move(voters), true);
    }
  }

  void begin_again(GroupId group, std::vector<NodeId> voters) override {
    touch_or_add(group).raft().assume_voters(std::move(voters), false);
  }

  void begin_again(const Birth& birth, bool is_undivided) override {
    Replica& heir = touch_or_add(birth.group);
    if (heir.raft().is_unborn() ||
        (is_undivided && epoch_of(heir.raft().tombstone().last.term) == 0))
      heir.be_born(birth, Condition::kDamaged);
  }

  void replace_voters(GroupId group, std::vector<NodeId> voters) override {
    if (Replica* replica = touch(group)) replica->raft().replace_voters(std::move(voters));
  }

  void expect_voters(const std::map<GroupId, std::vector<NodeId>>& groups) override {
    for (const auto& [group, replica] : replicas_)
      replica->raft().expect_voters(groups.contains(group) ? groups.at(group)
                                                           : std::vector<NodeId>{});
  }

  bool has_saved(GroupId group) const override { return saved_.contains(group); }

  bool is_blank() const override {
    return dropped_.empty() && std::ranges::all_of(replicas_, [](const auto& item) {
             return item.second->raft().tombstone().last == Position{};
           });
  }

  void propose(GroupId group, Buffer entry, Done<Buffer> done) override {
    Replica* replica = touch(group);
    if (replica == nullptr) return refuse(group, std::move(done));
    replica->await_entry(explained(replica->raft().propose(std::move(entry))), std::move(done));
  }

  void read_index(GroupId group, Done<LogIndex> done) override {
    Replica* replica = touch(group);
    if (replica == nullptr) return refuse(group, std::move(done));
    calm_ticks_ = 0;
    replica->await_round(replica->raft().begin_read(), std::move(done));
  }

  void await_applied(GroupId group, LogIndex index, Duration patience, Done<> done) override {
    Replica* replica = touch(group);
    if (replica == nullptr) return refuse(group, std::move(done));
    replica->await_applied(index, scheduler_.now() + patience, std::move(done));
  }

  void await_saved(GroupId group, LogIndex index, Duration patience, Done<> done) override {
    Replica* replica = touch(group);
    if (replica == nullptr) return refuse(group, std::move(done));
    replica->await_saved(index, scheduler_.now() + patience, std::move(done));
  }

  void transfer_leadership(GroupId group, NodeId to, Done<> done) override {
    Replica* replica = touch(group);
    if (replica == nullptr) return refuse(group, std::move(done));
    replica->await_handover(replica->raft().hand_over(to), std::move(done));
  }

  void change_membership(GroupId group, MembershipChange change, Done<> done) override {
    Replica* replica = touch(group);
    if (replica == nullptr) return refuse(group, std::move(done));
    replica->await_entry(explained(replica->raft().change_membership(change)),
                         [done = std::move(done)](const Result<Buffer>& result) {
                           result.ok() ? done(Nothing{}) : done(result.status());
                         });
  }

  std::optional<NodeId> leader_of(GroupId group) const override {
    const Replica* replica = find(group);
    return replica != nullptr ? replica->raft().leader_hint() : std::nullopt;
  }

  bool caught_up(GroupId group) const override {
    const Replica* replica = find(group);
    return replica != nullptr && replica->raft().caught_up();
  }

  std::optional<Tenure> tenure(GroupId group) const override {
    return caught_up(group) ? std::optional(find(group)->tenure()) : std::nullopt;
  }

  LogIndex applied_index(GroupId group) const override {
    const Replica* replica = find(group);
    return replica != nullptr ? replica->applied() : 0;
  }

  LogIndex saved_by_all(GroupId group) const override {
    const Replica* replica = find(group);
    const Leader* leader = replica != nullptr ? replica->raft().leader() : nullptr;
    return leader != nullptr ? leader->saved_by_all() : 0;
  }

  Membership members(GroupId group) const override {
    const Replica* replica = find(group);
    return replica != nullptr ? replica->raft().entries().members() : Membership{};
  }

  bool excludes(GroupId group, NodeId node) const override {
    if (!caught_up(group)) return false;
    const Raft& raft = find(group)->raft();
    const auto lacks = [node](const Membership& members) {
      return !contains(members.voters, node) && !contains(members.learners, node);
    };
    return lacks(raft.entries().members()) && lacks(raft.entries().members_at(raft.commit()));
  }

  std::vector<ReplicaStatus> status() const override {
    std::vector<ReplicaStatus> all;
    all.reserve(replicas_.size());
    for (const auto& [group, replica] : replicas_) all.push_back(replica->status());
    if (has_group_gone_back())
      for (ReplicaStatus& replica : all) replica.older_backups.push_back(self_);
    return all;
  }

  Status log_health() const override { return log_.health(); }

  std::vector<GroupId> force_recovery(bool accept_loss) override {
    std::vector<GroupId> affected;
    for (const auto& [group, replica] : replicas_) {
      if (accept_loss && !replica->status().older_backups.empty()) report_rollback(founding_);
      if (touch(group)->raft().force_recovery(accept_loss)) affected.push_back(group);
    }
    return affected;
  }

  void recover_again(GroupId group) override {
    if (caught_up(group)) touch(group)->raft().recover_again(self_);
  }

  void overrule(GroupId group) override {
    if (find(group) == nullptr || find(group)->raft().is_proof()) return;
    spdlog::warn("the log of {} is of a history that is given up, and will be replaced",
                 name_of(group));
    for (Task& answer : replicas_.extract(group).mapped()->abandon())
      scheduler_.post(lifetime_.guard(std::move(answer)));
    add(group, {}, factory_(group));
  }

  bool drop(GroupId group, const std::vector<NodeId>& successors) override {
    if (find(group) == nullptr) return true;
    if (!touch(group)->raft().may_yield_to(successors)) return false;
    auto entry = replicas_.extract(group);
    for (Task& answer : entry.mapped()->abandon()) {
      scheduler_.post(lifetime_.guard(std::move(answer)));
    }
    dropped_[group] = entry.mapped()->raft().tombstone();
    checkpoint(group);
    return true;
  }

 private:
  Status load(const storage::Log::Histories& histories, Provenance provenance) {
    for (const auto& [group, history] : histories)
      if (is_label(group)) labels_[group] = label_in(history);
    for (const auto& [group, history] : histories) {
      if (is_label(group)) continue;
      auto stored = replay(history);
      if (!stored.ok()) return stored.status();
      if (history.damaged) {
        spdlog::warn("the log of {} is damaged, and will be repaired from its other replicas",
                     name_of(group));
      }
      if (stored->tombstone || stored->condition != Condition::kDamaged) saved_.insert(group);
      if (stored->dropped) {
        dropped_[group] = stored->tombstone.value_or(Tombstone{});
        continue;
      }
      if (is_copy(*stored, provenance))
        stored->condition = std::min(stored->condition, Condition::kCopied);
      stored->is_adopted =
          stored->condition == Condition::kIntact && is_copy(*stored, Provenance::kUnknown);
      auto machine = factory_(group);
      // An empty state is that of a machine that has applied nothing.
      if (const LogIndex index = stored->entries.base().index; index > 0) {
        if (Status status = machine->restore(index, stored->state); !status.ok()) return status;
      }
      add(group, std::move(*stored), std::move(machine));
    }
    return {};
  }

  // Nothing tells the store of a release that noted no origins from its copies.
  bool is_copy(const Stored& stored, Provenance provenance) const {
    if (provenance == Provenance::kOriginal || stored.origin == origin_) return false;
    return provenance == Provenance::kCopy || stored.origin != storage::Origin::kUnknown;
  }

  void begin_serving() {
    started_ = true;
    for (auto& [group, voters] : std::exchange(first_voters_, {})) {
      bootstrap(group, std::move(voters));
    }
    net::receive<Bundle>(
        transport_, lifetime_.guard([this](const net::Caller& caller, Bundle bundle) {
          if (caller.role != net::Caller::Role::kNode || bundle.founding != founding_) return;
          if (bundle.turns_away) options_.on_turned_away();
          for (auto& [group, message] : bundle.messages) {
            receive(caller.address.node, group, std::move(message));
          }
        }));
    // Nodes that start together must not tick together, or their elections would keep colliding.
    tick_after(options_.tick + Duration(scheduler_.random() % options_.tick.count()));
    advance();
  }

  void add(GroupId group, Stored stored, std::unique_ptr<StateMachine> machine) {
    if (const auto dropped = dropped_.extract(group)) stored.tombstone = dropped.mapped();
    stored.origin = origin_;
    stored.run = run_;
    replicas_[group] = std::make_shared<Replica>(group, self_, options_, scheduler_.random(),
                                                 std::move(stored), std::move(machine));
    touch(group);
  }

  Replica* find(GroupId group) const {
    const auto found = replicas_.find(group);
    return found != replicas_.end() ? found->second.get() : nullptr;
  }

  // Finds a replica that is about to get an event, and arranges for its effects to be carried out.
  Replica* touch(GroupId group) {
    Replica* replica = find(group);
    if (replica == nullptr) return nullptr;
    replica->raft().set_can_write(log_.health().ok());
    touched_.insert(group);
    advance_soon();
    return replica;
  }

  Replica& touch_or_add(GroupId group) {
    if (find(group) == nullptr) add(group, {}, factory_(group));
    return *touch(group);
  }

  template <class T>
  void refuse(GroupId group, Done<T> done) {
    scheduler_.post(lifetime_.guard([this, group, done = std::move(done)] {
      done(
          fault(Code::kNotLeader, "node {} holds no replica of {}", number(self_), name_of(group)));
    }));
  }

  // This node's own fault says more than Raft can.
  Result<LogIndex> explained(Result<LogIndex> index) const {
    if (index.code() != Code::kNoSpace || log_.health().ok()) return index;
    return fault(log_.health().code, "{}: {}", index.status().message, log_.health().message);
  }

  void receive(NodeId from, GroupId group, Message message) {
    if (from == self_) return;
    if (!may_hear(from, group, message)) {
      bundles_[{from, net::Lane::kControl}].turns_away = true;
      advance_soon();
      // An emptied node says that it is, so that the operator can be asked.
      if (find(group) != nullptr || !label(Label::kMap).empty()) return;
    } else if (find(group) == nullptr && calls_for_replica(message, dropped_.contains(group))) {
      add(group, {}, factory_(group));
    }
    if (Replica* replica = touch(group)) {
      if (is_yet_to_be_born(message.forebears)) replica->raft().expect_birth();
      const auto* report = std::get_if<Report>(&message.body);
      const bool tells_of_backup = report != nullptr && report->backup;
      replica->receive(from, std::move(message));
      if (tells_of_backup && has_group_gone_back()) report_rollback(founding_);
    } else if (const auto* query = std::get_if<Query>(&message.body)) {
      const Position dropped = tombstone(group).last_for(query->log);
      enqueue(group, {from, {0, Report{.asker = query->asker, .dropped = dropped}}});
      advance_soon();
    }
  }

  // A stranger may be of a history that the cluster has lost, which no answer must help to resume.
  bool may_hear(NodeId from, GroupId group, const Message& message) const {
    if (std::holds_alternative<Report>(message.body)) return true;
    const auto knows = [&](GroupId by) {
      return find(by) != nullptr && find(by)->raft().knows(from);
    };
    if (knows(group) || std::ranges::any_of(message.forebears, knows) ||
        (label(Label::kMap).empty() && knows(kCatalogGroup)))
      return true;
    // These can tell it whether it is.
    const bool can_judge = caught_up(group) || dropped_.contains(group);
    return (can_judge && std::holds_alternative<Query>(message.body)) ||
           options_.may_meet(group, from);
  }

  // A node that has merely missed a split has lost nothing of the children.
  bool is_yet_to_be_born(const std::vector<GroupId>& forebears) const {
    return std::ranges::any_of(forebears, [this](GroupId forebear) {
      const Replica* replica = find(forebear);
      return replica != nullptr && replica->raft().is_stored_whole() &&
             !replica->descent().has_split;
    });
  }

  Tombstone tombstone(GroupId group) const {
    const auto found = dropped_.find(group);
    return found != dropped_.end() ? found->second : Tombstone{};
  }

  void checkpoint(GroupId group) {
    if (is_label(group)) return log_.append(encode_label(group, labels_[group]), [] {});
    if (Replica* replica = touch(group)) return replica->want_checkpoint();
    log_.append(encode_record(group, tombstone(group)), [this, group] { saved_.insert(group); });
  }

  void tick_after(Duration delay) {
    scheduler_.after(delay, lifetime_.guard([this] {
      const bool is_written_off = std::ranges::any_of(
          replicas_, [](const auto& item) { return item.second->raft().holds_lost_writes(); });
      for (const auto& [group, replica] : replicas_) {
        Raft& raft = touch(group)->raft();
        raft.set_disk_written_off(is_written_off);
        std::vector<NodeId> slow;
        std::ranges::copy_if(
            raft.entries().members().voters, std::back_inserter(slow),
            [this](NodeId node) { return transport_.avoids(node) || options_.is_outsider(node); });
        raft.set_slow(std::move(slow));
        raft.tick();
        if (const Sign sign = raft.lost_history(); sign != 0) report_rollback(sign);
        if (raft.is_of_two_ages()) report_rollback(founding_);
      }
      tick_after(is_resting() ? 2 * options_.tick : options_.tick);
    }));
  }

  bool has_group_gone_back() const {
    const auto any = [this](bool (BackupAges::*holds)() const) {
      return std::ranges::any_of(replicas_, [holds](const auto& item) {
        const std::optional<BackupAges>& ages = item.second->raft().backup_ages();
        return ages && std::invoke(holds, *ages);
      });
    };
    return any(&BackupAges::lacks_a_restart) && any(&BackupAges::is_as_old_as_all);
  }

  template <class T>
  void report_rollback(const T& sign) const {
    options_.on_rollback(storage::checksum_of(wire::encode_flat(sign).bytes()));
  }

  // Heartbeats are nearly all that an idle node does, so it sends half as many.
  bool is_resting() {
    const bool calm =
        std::ranges::all_of(replicas_, [](const auto& item) { return item.second->raft().calm(); });
    calm_ticks_ = calm ? std::min(calm_ticks_ + 1, options_.rest_after_ticks) : 0;
    return calm_ticks_ == options_.rest_after_ticks;
  }

  // Waiting for the loop's other ready events is what merges their messages and records.
  void advance_soon() {
    if (!started_ || std::exchange(advance_posted_, true)) return;
    scheduler_.post(lifetime_.guard([this] {
      advance_posted_ = false;
      advance();
    }));
  }

  void advance() {
    std::vector<Task> answers;
    const std::uint64_t records_before = records_;
    carry_out_touched(answers);
    // The log is about to be synced anyway.
    if (records_ != records_before) {
      for (const GroupId group : std::set(lingering_)) {
        Replica* replica = find(group);
        if (replica == nullptr || !replica->raft().holds_record()) continue;
        replica->raft().hurry_update();
        carry_out(group, answers);
      }
    }
    hurry_later();
    send_bundles();
    for (const Task& answer : answers) answer();
  }

  void send_bundles() {
    for (auto& [destination, bundle] : std::exchange(bundles_, {})) {
      bundle.founding = founding_;
      const auto [node, lane] = destination;
      transport_.send({{node}, Bundle::kMethod, lane, wire::encode(bundle)});
    }
  }

  // A large commit or a checkpoint takes each group long, and all have theirs at once. So the rest
  // then wait for the loop's next turn, after any that have had new events.
  void carry_out_touched(std::vector<Task>& answers) {
    const Time began = scheduler_.now();
    std::vector<GroupId> groups;
    for (const GroupId group : std::exchange(touched_, {}))
      if (std::ranges::count(put_off_, group) == 0) groups.push_back(group);
    for (const GroupId group : groups) {
      if (scheduler_.now() - began < kLongestTurn) {
        carry_out(group, answers);
      } else {
        put_off_.push_back(group);
      }
    }
    // At least one, so that none starves.
    for (bool is_first = true;
         !put_off_.empty() && (is_first || scheduler_.now() - began < kLongestTurn);
         is_first = false) {
      const GroupId group = put_off_.front();
      put_off_.pop_front();
      carry_out(group, answers);
    }
    if (!put_off_.empty()) advance_soon();
  }

  void carry_out(GroupId group, std::vector<Task>& answers) {
    const auto found = replicas_.find(group);
    if (found == replicas_.end()) return;
    Replica::Effects effects = found->second->advance(scheduler_.now());
    bear_children_of(*found->second, answers);
    if (effects.record) save(group, found->second, *effects.record);
    for (Outgoing& outgoing : effects.messages) {
      if (may_be_first_contact(outgoing.message))
        outgoing.message.forebears = found->second->descent().forebears;
      enqueue(group, std::move(outgoing));
    }
    std::ranges::move(effects.answers, std::back_inserter(answers));
    if (found->second->raft().lingers()) {
      lingering_.insert(group);
    } else {
      lingering_.erase(group);
    }
  }

  // They are saved before any checkpoint of the parent that has passed their births.
  void bear_children_of(Replica& parent, std::vector<Task>& answers) {
    for (const Birth& birth : parent.take_births()) {
      if (!contains(birth.members.voters, self_) || dropped_.contains(birth.group)) continue;
      const Condition condition = parent.raft().condition_of_birth_at(birth.index);
      // A child that stands alone may have moved. Its first voters must not begin it a second time.
      if (!birth.state.empty()) {
        Replica& child = touch_or_add(birth.group);
        if (child.raft().is_unborn()) child.be_born(birth, condition);
      } else if (condition >= Condition::kIntact) {
        touch_or_add(birth.group).raft().expect_birth();
      }
      carry_out(birth.group, answers);
    }
  }

  void hurry_later() {
    if (lingering_.empty() || std::exchange(hurry_due_, true)) return;
    scheduler_.after(options_.linger, lifetime_.guard([this] {
      hurry_due_ = false;
      for (const GroupId group : std::exchange(lingering_, {})) {
        if (Replica* replica = touch(group)) replica->raft().hurry();
      }
    }));
  }

  void save(GroupId group, std::weak_ptr<Replica> writer, const Record& record) {
    calm_ticks_ = 0;
    ++records_;
    const bool whole = is_whole(record);
    log_.append(encode_record(group, record), [this, group, whole, writer = std::move(writer)] {
      if (whole) saved_.insert(group);
      if (!writer.expired()) touch(group)->raft().on_saved();
    });
  }

  void enqueue(GroupId group, Outgoing outgoing) {
    bundles_[{outgoing.to, outgoing.lane}].messages.emplace_back(group,
                                                                 std::move(outgoing.message));
  }

  NodeId self_;
  net::Transport& transport_;
  Scheduler& scheduler_;
  StateMachineFactory factory_;
  HostOptions options_;
  storage::Origin origin_;
  storage::Log log_;

  bool started_ = false;
  Run run_ = scheduler_.random();
  FoundingId founding_{};
  std::map<GroupId, std::string> labels_;
  std::set<GroupId> saved_;
  std::map<GroupId, std::vector<NodeId>> first_voters_;  // Given before the log was read.
  std::map<GroupId, Tombstone> dropped_;
  std::set<GroupId> touched_;
  std::deque<GroupId> put_off_;  // They were touched in an earlier turn.
  bool advance_posted_ = false;
  std::set<GroupId> lingering_;
  bool hurry_due_ = false;
  std::uint64_t records_ = 0;  // Given to the log.
  int calm_ticks_ = 0;         // Since the last write, read or sign of trouble.
  std::map<std::pair<NodeId, net::Lane>, Bundle> bundles_;
  std::map<GroupId, std::shared_ptr<Replica>> replicas_;
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<Host> make_host(NodeId self, net::Transport& transport, storage::Disk& disk,
                                StateMachineFactory factory, HostOptions options) {
  return std::make_unique<NodeHost>(self, transport, disk, std::move(factory), options);
}

}  // namespace tarn::replication
