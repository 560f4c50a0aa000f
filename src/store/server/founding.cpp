#include "store/server/founding.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "store/catalog/placement.hpp"

namespace tarn::server {
namespace {

constexpr std::size_t kMostWitnesses = 5;
constexpr Duration kTick = std::chrono::milliseconds(200);
// A node that serves greets those that it has not reached only this seldom.
constexpr int kTicksBetweenReminders = 10;
// So does one that waits in a larger cluster than this, where each greeting of an absent node
// sets many others looking for it.
constexpr std::size_t kMostNodesGreetedEachTick = 64;
constexpr int kTicksBetweenDoubts = 2;
constexpr int kTicksToForgetStranger = 3 * kTicksBetweenReminders;
constexpr net::CallOptions kGreetOptions{.timeout = std::chrono::seconds(3)};

Status not_adopted(const std::string& folder) {
  return fault(Code::kInvalid,
               "{} is not among the stores that were adopted when the cluster was restored and "
               "got its new keys. Nothing changed. Give this node an empty folder or, if this one "
               "is of the same backup as the others, see `tarn restore --help`",
               folder);
}

// Release 0.3.0 kept such a node out by a note in its store, as a restore made no new founding.
Status check_not_left_out(storage::Disk& disk) {
  for (const char* note : {"left-out", "superseded"}) {
    const auto names = disk.list(note);
    if (!names.ok()) return names.status();
    if (names->empty()) continue;
    return fault(Code::kInvalid,
                 "{0} was left out when the cluster was restored from a backup. Nothing changed. "
                 "Delete the folder or, if that restore has been undone, only {0}/{1}",
                 disk.path(), note);
  }
  return {};
}

}  // namespace

Founding::Founding(NodeId self, net::Transport& transport, Door& door, replication::Host& host,
                   Mark mark, catalog::ClusterMap first, FoundingOptions options)
    : self_(self),
      transport_(transport),
      door_(door),
      host_(host),
      mark_(std::move(mark)),
      first_(std::move(first)),
      options_(std::move(options)),
      kinship_(self, transport, host),
      proposer_(first_.members.front().id),
      listed_(options_.nodes.begin(), options_.nodes.end()),
      others_(listed_) {
  for (const catalog::Member& member : first_.members) others_.insert(member.id);
  if (listed_.empty()) listed_ = others_;
  witnesses_.assign(listed_.begin(), listed_.end());
  witnesses_.resize(std::min(witnesses_.size(), kMostWitnesses));
  others_.erase(self_);
  listed_.erase(self_);
  untold_ = is_witness(self_) ? listed_ : std::set(witnesses_.begin(), witnesses_.end());

  // The other nodes of its cluster.toml may all have left.
  door_.on_knock([this](NodeId node) {
    if (started_ && !own_.is_bound() && !others_.contains(node)) greet({node});
  });
  net::serve<Greet>(transport_, [this](const net::Caller& caller, Greet greeting, auto done) {
    if (caller.role != net::Caller::Role::kNode)
      return done(fault(Code::kDenied, "only nodes may send method {}", Greet::kMethod));
    if (!started_) return done(fault(Code::kBusy, "the node is still reading its disk"));
    on_greeting(caller.address.node, greeting, std::move(done));
  });
  net::serve<CompareLogs>(
      transport_, [this](const net::Caller& caller, CompareLogs logs, auto done) {
        if (caller.role != net::Caller::Role::kNode)
          return done(fault(Code::kDenied, "only nodes may send method {}", CompareLogs::kMethod));
        if (!started_) return done(fault(Code::kBusy, "the node is still reading its disk"));
        if (contents_ == Contents::kAnothersLog) return done(CompareLogs::Reply{});
        done(compare_logs(host_, own_.is_bound() && own_.founding != kUnmarkedFounding, logs));
      });
  net::serve<OrderFounding>(
      transport_, [this](const net::Caller& caller, OrderFounding order, auto done) {
        if (caller.role != net::Caller::Role::kClient || !caller.user.empty())
          return done(fault(Code::kDenied, "only the operator's key may found the cluster"));
        if (!started_) return done(fault(Code::kBusy, "the node is still reading its disk"));
        if (order.founding) ordered_ = order.founding;
        review();
        OrderFounding::Reply reply{own_.is_bound()};
        if (have_all_pledged()) reply.proposed = own_.founding;
        done(reply);
      });
}

Status Founding::read_mark() {
  const auto marked = mark_.read();
  if (!marked.ok()) return marked.status();
  own_ = *marked;
  if (own_.is_bound() && options_.adopted.value_or(own_.founding) != own_.founding)
    return not_adopted(mark_.folder());
  if (Status kept = check_not_left_out(mark_.disk()); !kept.ok()) return kept;
  const auto provenance = provenance_of(mark_.disk());
  if (provenance.ok()) provenance_ = *provenance;
  return provenance.status();
}

Status Founding::start(bool holds_blobs) {
  // The original may have made its first replicas since.
  if (provenance_ == Provenance::kCopy && own_.stage != Stage::kMember && own_ != Allegiance{}) {
    own_ = own_.is_bound() ? Allegiance{Stage::kMember, own_.founding} : Allegiance{};
    save(own_);
  }
  // An adopted log has its old label until it first serves.
  const std::string label =
      own_.is_bound() && options_.adopted ? "" : host_.label(replication::Label::kMark);
  const Result<Allegiance> labelled = label.empty() ? own_ : mark_.merge(own_, label);
  if (options_.adopted && labelled.ok() && labelled->founding != options_.adopted &&
      (labelled->is_bound() || !host_.is_blank()))
    return not_adopted(mark_.folder());
  if (own_.is_bound()) {
    if (!labelled.ok()) return labelled.status();
  } else if (!labelled.ok()) {
    contents_ = Contents::kAnothersLog;
    refuse(labelled.status());
    door_.pass_for_empty(true);
  } else if (labelled->is_bound()) {
    // This holds whether or not the mark gets saved, so a full disk need not wait for it.
    own_ = *labelled;
    save(own_);
  } else if (!host_.is_blank()) {
    contents_ = Contents::kLog;
  } else if (holds_blobs) {
    contents_ = Contents::kBlobs;
  }
  started_ = true;
  tick();
  return {};
}

void Founding::vouch() {
  if (own_.is_bound() || contents_ != Contents::kLog || !refusal_.ok()) return;
  kinship_.end();
  own_ = {Stage::kMember, kUnmarkedFounding};
  save(own_);
  untold_ = is_witness(self_) ? listed_ : untold_;
  judge();
}

void Founding::tick() {
  write_mark();
  for (auto& [node, ticks] : strangers_) ++ticks;
  std::erase_if(strangers_, [this](const auto& item) {
    return item.second > kTicksToForgetStranger && heard_.erase(item.first) > 0;
  });
  if (!own_.is_bound() && contents_ == Contents::kLog) kinship_.ask(listed_, [this] { review(); });
  review();
  note_origin();
  const bool is_eager = !door_.is_open() && others_.size() < kMostNodesGreetedEachTick;
  if (is_eager || ticks_ == 0) greet(nodes_to_greet());
  if (door_.is_open() && ticks_ % kTicksBetweenDoubts == 0) greet(missed_witnesses());
  ticks_ = (ticks_ + 1) % kTicksBetweenReminders;
  transport_.scheduler().after(kTick, [this] { tick(); });
}

std::vector<NodeId> Founding::nodes_to_greet() {
  if (self_ == proposer_ && !own_.is_bound()) return {others_.begin(), others_.end()};
  std::set<NodeId> nodes = untold_;
  const std::map<FoundingId, std::size_t> counts = tally();
  if (!door_.is_open() || counts.size() > 1) nodes.insert(witnesses_.begin(), witnesses_.end());
  if (const std::vector<NodeId> others = dissenters(); !others.empty()) {
    // The other founding's catalog must hear of this one, wherever its replicas are.
    nodes.insert(first_.catalog.begin(), first_.catalog.end());
    std::ranges::copy_if(others, std::inserter(nodes, nodes.end()),
                         [this](NodeId node) { return !strangers_.contains(node); });
  }
  // The witnesses may all be gone.
  if (counts.empty() && !others_.empty()) {
    const std::uint64_t pick = transport_.scheduler().random() % others_.size();
    nodes.insert(*std::next(others_.begin(), static_cast<std::ptrdiff_t>(pick)));
  }
  nodes.erase(self_);
  return {nodes.begin(), nodes.end()};
}

// They may be back on empty folders, with a cluster.toml from before this node was added.
std::vector<NodeId> Founding::missed_witnesses() const {
  std::set<NodeId> missed;
  for (const replication::ReplicaStatus& replica : host_.status()) {
    const std::vector<NodeId>& nodes =
        replica.leader ? replica.waiting_for : replica.members.voters;
    missed.insert(nodes.begin(), nodes.end());
  }
  std::erase_if(missed, [this](NodeId node) { return node == self_ || !is_witness(node); });
  return {missed.begin(), missed.end()};
}

void Founding::greet(const std::vector<NodeId>& nodes) {
  net::Request request = net::request({}, greeting());
  std::vector<net::Request> requests;
  std::vector<NodeId> greeted;
  for (const NodeId node : nodes) {
    if (!greeting_.insert(node).second) continue;
    request.to = {.node = node};
    requests.push_back(request);
    greeted.push_back(node);
  }
  if (requests.empty()) return;
  transport_.call_each(std::move(requests), kGreetOptions,
                       [this, greeted, said = own_](std::size_t position, Result<Buffer> bytes) {
                         const NodeId node = greeted[position];
                         const auto theirs = net::parse<Greet>(std::move(bytes));
                         greeting_.erase(node);
                         heard_[node] = theirs.ok() ? std::optional(theirs->own) : std::nullopt;
                         if (theirs.ok() && said == own_) untold_.erase(node);
                         if (theirs.ok() && said != own_) greet({node});
                         review();
                       });
}

void Founding::on_greeting(NodeId from, const Greet& said, Done<Greet> done) {
  const Allegiance& theirs = said.own;
  heard_[from] = theirs;
  if (from > self_ && others_.lower_bound(from) == others_.end()) strangers_[from] = 0;
  if (from == proposer_ && theirs.stage == Stage::kPledged && !own_.is_bound() && !unsaved_ &&
      own_ != theirs && may_pledge()) {
    save(theirs);
  }
  // It has only just started.
  if (self_ == proposer_ && own_.stage == Stage::kPledged && theirs != own_) greet({from});
  review();
  writing_ && !own_.is_bound() ? owed_.push_back(std::move(done)) : done(greeting());
}

void Founding::review() {
  if (!own_.is_bound() && contents_ == Contents::kAnothersLog) return;
  if (!own_.is_bound()) return contents_ == Contents::kLog ? vet() : join();
  judge();
  const auto is_saved = [this](GroupId group) { return host_.has_saved(group); };
  if (own_.stage == Stage::kFounder && !unsaved_ && std::ranges::all_of(first_groups(), is_saved))
    save({Stage::kMember, own_.founding});
}

void Founding::join() {
  if (unsaved_) return;
  if (options_.adopted) return save({Stage::kMember, *options_.adopted});
  const std::map<FoundingId, std::size_t> counts = tally();
  std::optional<FoundingId> known;
  for (const auto& [node, theirs] : heard_) {
    if (!theirs || !theirs->is_bound()) continue;
    if (own_ == Allegiance{Stage::kPledged, theirs->founding})
      return save({Stage::kFounder, theirs->founding});
    known = theirs->founding;
  }
  if (!counts.empty())
    known = std::ranges::max_element(counts, {}, [](auto count) { return count.second; })->first;
  if (known) {
    if (has_heard_enough()) save({Stage::kMember, *known});
    return;
  }
  if (contents_ == Contents::kBlobs) {
    // It never pledges, so nothing else could let the operator accept the loss of every log.
    const auto has_answered = [this](NodeId node) {
      return node == self_ || (heard_.contains(node) && heard_.at(node));
    };
    if (std::ranges::all_of(witnesses_, has_answered)) save({Stage::kMember, kUnmarkedFounding});
    return;
  }
  if (self_ == proposer_) propose();
}

void Founding::propose() {
  if (own_.stage == Stage::kBlank) {
    const std::uint64_t random = transport_.scheduler().random();
    return save({Stage::kPledged, FoundingId{std::max(random, number(kUnmarkedFounding) + 1)}});
  }
  if (!have_all_pledged()) return;
  if (ordered_ == own_.founding || options_.use_order(own_.founding))
    return save({Stage::kFounder, own_.founding});
  refuse(fault(
      Code::kInvalid,
      "every node's folder is empty, and a cluster is founded only once. If it has run before, "
      "start the nodes on their proper folders: are the disks mounted? If it is new, run `tarn "
      "status` with the cluster.toml in the folder that `tarn init` made. To begin again with no "
      "data, make a new cluster"));
}

bool Founding::have_all_pledged() const {
  const auto has_pledged = [this](NodeId node) {
    const auto found = heard_.find(node);
    return found != heard_.end() && found->second == own_;
  };
  return self_ == proposer_ && own_.stage == Stage::kPledged &&
         std::ranges::all_of(others_, has_pledged);
}

void Founding::vet() {
  using Verdict = Kinship::Verdict;
  const Verdict verdict = kinship_.verdict(listed_);
  door_.pass_for_empty(verdict == Verdict::kStranger);
  if (verdict == Verdict::kStranger || verdict == Verdict::kDisputed) {
    return refuse(fault(Code::kInvalid,
                        "{} has another history than other nodes' folders: it or they are of "
                        "another cluster. It is unchanged. Give each node its own store, or an "
                        "empty one",
                        mark_.folder()));
  }
  refusal_ = {};
  if (verdict == Verdict::kKin) vouch();
}

void Founding::refuse(Status why) {
  if (why.message != refusal_.message) spdlog::error("{}", why.message);
  refusal_ = std::move(why);
}

// Earlier releases founded a cluster again on empty folders, and a copy of the order can too.
// Nothing tells which of two foundings is the real one, so neither serves.
void Founding::judge() {
  if (const std::vector<NodeId> others = dissenters(); !others.empty()) {
    door_.shut();
    return refuse(fault(
        Code::kInvalid,
        "{} is of another founding of the cluster than the folder of node {}: some nodes were "
        "started on empty or wrong folders. It is unchanged. Start every node on its proper folder",
        mark_.folder(), number(others.front())));
  }
  refusal_ = {};
  if (door_.is_open() || !has_heard_enough()) return;
  door_.open();
  host_.set_label(replication::Label::kMark, mark_.name_of({Stage::kMember, own_.founding}));
  if (own_.stage == Stage::kFounder) {
    for (const GroupId group : first_groups())
      host_.bootstrap(group, catalog::replicas_of(first_, group));
  }
  host_.set_founding(own_.founding);
  note_origin();
  options_.on_joined();
}

void Founding::save(const Allegiance& allegiance) {
  unsaved_ = allegiance;
  write_mark();
}

// After a fault, the next tick tries again.
void Founding::write_mark() {
  if (!unsaved_ || std::exchange(writing_, true)) return;
  const auto status = std::make_shared<Status>();
  transport_.scheduler().offload(
      [mark = mark_, allegiance = *unsaved_, status] { *status = mark.write(allegiance); },
      [this, status, allegiance = *unsaved_] {
        writing_ = false;
        const bool was_bound = own_.is_bound();
        if (status->ok()) {
          own_ = allegiance;
          unsaved_.reset();
        }
        for (const auto& done : std::exchange(owed_, {})) done(greeting());
        if (!was_bound) refusal_ = *status;
        if (!status->ok()) return;
        if (!was_bound && is_witness(self_) && (own_.is_bound() || self_ == proposer_)) {
          untold_ = listed_;
          greet({untold_.begin(), untold_.end()});
        }
        review();
      });
}

// After a fault, the next tick tries again.
void Founding::note_origin() {
  if (provenance_ == Provenance::kOriginal || !door_.is_open() || unsaved_ || noting_origin_ ||
      std::ranges::any_of(host_.status(), &replication::ReplicaStatus::is_copy))
    return;
  noting_origin_ = true;
  const auto status = std::make_shared<Status>();
  transport_.scheduler().offload([&disk = mark_.disk(), status] { *status = make_original(disk); },
                                 [this, status] {
                                   noting_origin_ = false;
                                   if (status->ok()) provenance_ = Provenance::kOriginal;
                                 });
}

bool Founding::is_witness(NodeId node) const { return std::ranges::count(witnesses_, node) > 0; }

std::map<FoundingId, std::size_t> Founding::tally() const {
  std::map<FoundingId, std::size_t> counts;
  for (const NodeId witness : witnesses_) {
    const auto found = heard_.find(witness);
    Allegiance theirs = witness == self_ ? own_ : Allegiance{};
    if (found != heard_.end()) theirs = found->second.value_or(theirs);
    if (theirs.is_bound()) ++counts[theirs.founding];
  }
  return counts;
}

// Whether the witnesses that have not been tried yet could make no difference.
bool Founding::has_heard_enough() const {
  const auto is_tried = [this](NodeId node) { return node == self_ || heard_.contains(node); };
  return std::ranges::all_of(witnesses_, is_tried) ||
         std::ranges::any_of(
             tally(), [this](const auto& count) { return 2 * count.second > witnesses_.size(); });
}

std::vector<NodeId> Founding::dissenters() const {
  std::vector<NodeId> nodes;
  for (const auto& [node, theirs] : heard_) {
    if (own_.is_bound() && theirs && theirs->is_bound() && theirs->founding != own_.founding)
      nodes.push_back(node);
  }
  return nodes;
}

std::vector<GroupId> Founding::first_groups() const {
  std::vector<GroupId> groups = catalog::all_groups(first_);
  std::erase_if(groups, [this](GroupId group) {
    return std::ranges::count(catalog::replicas_of(first_, group), self_) == 0;
  });
  return groups;
}

}  // namespace tarn::server
