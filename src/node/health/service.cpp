#include "node/health/service.hpp"

#include <spdlog/spdlog.h>

#include "base/os/process.hpp"
#include "net/grid.hpp"
#include "node/worker_protocol.hpp"
#include "placement/links.hpp"
#include "store/blocks/protocol.hpp"
#include "store/catalog/placement.hpp"
#include "store/catalog/topology.hpp"

namespace tarn::health {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 250ms;
constexpr std::uint64_t kTicksPerReport = 2;
constexpr std::uint64_t kTicksPerRestingReport = 8;  // The judge goes by a report for 3 s.
// A machine may have a thousand nodes, which have only to say that their disks answer.
constexpr std::uint64_t kTicksPerQuietReport = 10;
// More nodes than this measure and report less often, so that the judge hears no more in all.
constexpr std::size_t kNodesAtFullPace = 450;
constexpr std::uint64_t kMostStretch = kTicksPerRestingReport / kTicksPerReport;
constexpr Duration kReportDeadline = 1s;
constexpr net::CallOptions kCallsToBusyJudge{.patience = 2s};
constexpr int kPausesPerReport = 8;  // Times as long as it took.
constexpr Duration kLongestReportPause = 2s;
constexpr Duration kLongestWait = 5s;
constexpr Duration kHeardLately = 600ms;  // Less than a late peer's echo has been awaited.
constexpr Duration kLackLasts = 3s;
constexpr std::size_t kMostWaiting = 4096;
constexpr std::size_t kPeers = 4;
constexpr double kFewProcessors = 0.65;

// Replication's peers are connected already, and in other racks if there are any.
std::vector<NodeId> peers_of(const catalog::Member& self, const catalog::ClusterMap& map) {
  std::vector<NodeId> peers;
  const auto consider = [&](NodeId node) {
    const catalog::Member* member = catalog::find_member(map, node);
    if (peers.size() < kPeers && member != nullptr && member->machine != self.machine &&
        !catalog::contains(peers, node)) {
      peers.push_back(node);
    }
  };
  for (const std::vector<NodeId>& replicas : map.groups)
    if (catalog::contains(replicas, self.id)) std::ranges::for_each(replicas, consider);
  for (std::size_t k = 0; k < map.members.size(); ++k)
    consider(map.members[(number(self.id) + k) % map.members.size()].id);
  return peers;
}

}  // namespace

Service::Service(NodeId self, net::NodeTransport& transport, const server::Server& server,
                 storage::Disk& disk, std::uint64_t device, std::uint32_t threads,
                 const Rise::Processes& processes)
    : self_(self),
      device_(device),
      transport_(transport),
      server_(server),
      router_(
          transport, [&server](GroupId group) { return catalog::holders_of(server.map(), group); },
          kReportDeadline),
      is_on_one_machine_(catalog::on_one_machine(server.map())),
      processes_(processes),
      link_(transport),
      disk_(transport.scheduler(), disk, processes),
      processors_(threads, processes) {
  net::serve<Report>(transport, [this](const net::Caller& caller, const Report& report, auto done) {
    if (caller.role == net::Caller::Role::kNode) return answer(caller.address.node, report, done);
    done(fault(Code::kDenied, "only nodes may report their health"));
  });
  net::receive<Announce>(transport, [this](const net::Caller& caller, const Announce& news) {
    if (caller.role == net::Caller::Role::kNode) learn(news.health);
  });
  net::serve<AwaitHealth>(transport, [this](const net::Caller&, AwaitHealth request, auto done) {
    if (health_.version > request.known) return done(health_);
    if (waiting_.size() == kMostWaiting)
      return done(fault(Code::kLimit, "node {} will tell no more of its view", number(self_)));
    waiting_.emplace_back(transport_.scheduler().now() + kLongestWait, std::move(done));
  });
  net::serve<node::GetLinkRate>(transport, [this](const net::Caller&, auto /*request*/, auto done) {
    done(link_ns_per_byte());
  });
  transport.scheduler().after(kTick, lifetime_.guard([this] { tick(); }));
}

// A probe that waited for a core shows only the least that the link can do.
double Service::link_ns_per_byte() const {
  if (is_on_one_machine_) return placement::kCpuNsPerByte;
  double rate = link_.rate().value_or(usual_.link);
  if (link_.is_in_doubt()) rate = std::max(rate, usual_.link);
  if (rate <= 0) return 0;
  return std::max(1e9 * static_cast<double>(nodes_here_) / rate, placement::kCpuNsPerByte);
}

placement::Measurements Service::measurements() const {
  return {link_.rate(),
          disk_.rate(),
          processors_.use(),
          machine_,
          device_,
          disk_.hangs(),
          link_.is_in_doubt(),
          disk_.is_in_doubt(),
          is_stopping_,
          disk_.is_used_by_workers(),
          is_on_one_machine_ ? 1 : processors_.threads(),
          lacks_descriptors(),
          full_links()};
}

bool Service::lacks_descriptors() const {
  return transport_.scheduler().now() < lacks_descriptors_until_;
}

void Service::tick() {
  Scheduler& loop = transport_.scheduler();
  loop.after(kTick, lifetime_.guard([this] { tick(); }));
  follow_map();
  // While a grid starts, its reports would only search through the relays for a judge.
  const bool is_quiet =
      is_on_one_machine_ || (!has_met_judge_ && members_.size() > net::kMaxNodesWithoutGrid);
  const bool rests = !is_quiet && may_rest();
  const std::uint64_t stretch = std::min(members_.size() / kNodesAtFullPace + 1, kMostStretch);
  const bool is_due = ++ticks_ % (is_quiet ? kTicksPerQuietReport
                                  : rests  ? kTicksPerRestingReport
                                           : kTicksPerReport * stretch) ==
                      0;
  const bool is_alert = !rests && ticks_ % stretch == 0;
  if (!is_quiet && (is_alert || is_due)) measure();
  if ((is_due || lacks_descriptors()) && !os::check_spare_descriptors().ok())
    lacks_descriptors_until_ = loop.now() + kLackLasts;
  if (is_due || is_stopping_ || lacks_descriptors() ||
      (is_alert && (has_sure_news() || is_falling_behind() || has_few_processors())))
    report();
  judge();
  for (; !waiting_.empty() && waiting_.front().first <= loop.now(); waiting_.pop_front())
    waiting_.front().second(health_);
}

// A fault that no program meets can be found a little later.
bool Service::may_rest() const {
  return has_met_judge_ && transport_.clients() == 0 && processes_().size() == 1 &&
         !health_.slow.contains(self_) && !is_falling_behind() && !disk_.rate() &&
         (!times_link_ || link_.is_at_rest(transport_.bytes_carried()));
}

void Service::measure() {
  const auto is_slow = [&](placement::Resource resource) {
    return health_.slow.contains(self_) && health_.slow.at(self_).resource == resource;
  };
  if (times_link_) {
    link_.tick(peers_, is_slow(placement::Resource::kLink), usual_.link,
               transport_.bytes_carried());
  } else {
    link_.stop();
  }
  disk_.tick(nodes_here_, is_slow(placement::Resource::kDisk), usual_.disk);
  processors_.tick(transport_.scheduler().now());
}

// A peer that is paused or lost sends no echo either, but then it sends nothing else.
std::vector<std::pair<NodeId, double>> Service::full_links() const {
  auto late = link_.late_peers();
  std::erase_if(late,
                [&](const auto& peer) { return !transport_.has_heard(peer.first, kHeardLately); });
  return late;
}

bool Service::is_falling_behind() const {
  return is_stopping_ || disk_.hangs() ||
         placement::is_behind(link_.rate().value_or(usual_.link), usual_.link) ||
         placement::is_behind(disk_.rate().value_or(usual_.disk), usual_.disk);
}

bool Service::has_few_processors() const {
  const auto processors = processors_.use();
  return processors && processors->part_left() < kFewProcessors;
}

void Service::follow_map() {
  const catalog::ClusterMap& map = server_.map();
  const catalog::Member* self = catalog::find_member(map, self_);
  if (std::exchange(map_version_, map.version) == map.version) return;
  is_on_one_machine_ = catalog::on_one_machine(map);
  members_.clear();
  for (const catalog::Member& member : map.members) members_.push_back(member.id);
  if (self == nullptr) return peers_.clear();
  peers_ = peers_of(*self, map);
  machine_ = self->machine;
  nodes_here_ = std::ranges::count(map.members, self->machine, &catalog::Member::machine);
}

bool Service::has_sure_news() const {
  return is_stopping_ || disk_.hangs() || !full_links().empty() ||
         (is_falling_behind() && !link_.is_in_doubt() && !disk_.is_in_doubt());
}

// In a grid, a judge that answers late is likelier to be busy than gone. If all then sought another
// and called again, it would never catch up. So they wait for it, and report less often.
void Service::report() {
  const Time began = transport_.scheduler().now();
  if ((began < spares_judge_until_ && !has_sure_news()) || std::exchange(reporting_, true)) return;
  const bool is_in_grid = members_.size() > net::kMaxNodesWithoutGrid;
  const auto hear = [this, began, is_in_grid](const Result<Report::Reply>& reply) {
    reporting_ = false;
    knows_judge_ = reply.ok();
    const Time now = transport_.scheduler().now();
    if (is_in_grid)
      spares_judge_until_ = now + std::min(kPausesPerReport * (now - began), kLongestReportPause);
    if (!reply.ok()) return;
    has_met_judge_ = true;
    usual_ = reply->usual;
    times_link_ = reply->times_link;
    if (reply->health) learn(*reply->health);
  };
  const Report report{measurements(), health_};
  if (!is_in_grid || !knows_judge_) return router_.call(report, hear);
  net::call(transport_, {router_.last_leader_of(kCatalogGroup)}, report, kCallsToBusyJudge, hear);
}

void Service::judge() {
  const auto tenure = server_.host().tenure(kCatalogGroup);
  if (!tenure || !tenure->leads) return judge_.reset();
  if (!judge_ || judge_->term() != tenure->term || judge_->health().version < health_.version)
    judge_.emplace(health_, tenure->term, usual_);
  judge_->review(members_, transport_.scheduler().now());
  for (const auto& [node, slowness] : judge_->health().slow) {
    const auto known = health_.slow.find(node);
    if (slowness.is_stopping || slowness.lacks_descriptors ||
        (known != health_.slow.end() && known->second.speed == slowness.speed))
      continue;
    spdlog::warn("node {} is slow: its {} at {:.1f}% of the usual speed", number(node),
                 name_of(slowness.resource), 100 * slowness.speed);
  }
  for (const auto& [node, slowness] : health_.slow)
    if (!judge_->health().slow.contains(node) && !slowness.is_stopping &&
        !slowness.lacks_descriptors)
      spdlog::info("node {} is no longer slow", number(node));
  if (judge_->health().version == health_.version) return;
  learn(judge_->health());
  std::set<NodeId> told(server_.map().catalog.begin(), server_.map().catalog.end());
  for (const NodeId node : health_.set_aside()) told.insert(node);
  for (const NodeId node : told)
    if (node != self_) transport_.send(net::request({node}, Announce{health_}));
}

void Service::answer(NodeId node, const Report& report, const Done<Report::Reply>& done) {
  if (!judge_)
    return done(blocks::not_leader(kCatalogGroup, server_.host().leader_of(kCatalogGroup)));
  learn(report.known);
  const Time now = transport_.scheduler().now();
  judge_->hear(node, report.measurements, now);
  done(Report::Reply{judge_->usual(),
                     health_.version > report.known.version ? std::optional(health_) : std::nullopt,
                     timers_.enlist(node, report.measurements.machine, now)});
}

void Service::learn(const placement::Health& health) {
  if (health.version <= health_.version) return;
  health_ = health;
  transport_.set_avoided(health_.set_aside());
  for (const auto& [until, done] : std::exchange(waiting_, {})) done(health_);
}

}  // namespace tarn::health
