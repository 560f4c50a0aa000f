#include "worker/visits.hpp"

#include "worker/run.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kMostRounds = 2;  // One is scouted while the other is away.
constexpr Index kLargestRound = 1 << 20;
constexpr Index kRoomOnDisk = 2;    // Times what a thread may otherwise keep.
constexpr Index kTrialRound = 256;  // Of calls that have never been timed.
constexpr double kRoundNs = 200e6;
// A heavier iteration hardly notices how it travels, and gains from being placed by itself.
constexpr double kHeavyNs = 40e3;
constexpr double kHeavyOnDiskNs = 2e6;
// Likewise all do, once a node or a link has fallen this far behind the usual one.
constexpr double kLateness = 3;
constexpr double kLeastLateNs = 100e6;

}  // namespace

// Beside a read from the disk for each, few iterations are heavy.
bool Visits::is_heavy() const {
  const Launch& launch = run_.launch();
  const bool any_on_disk =
      launch.is_paging() &&
      std::ranges::any_of(launch.workspace().spec().arrays,
                          [&](const auto& array) { return launch.is_on_disk(array.slot); });
  return run_.visit_ns().value() > (any_on_disk ? kHeavyOnDiskNs : kHeavyNs);
}

void Visits::begin() {
  const Launch& launch = run_.launch();
  placement::Average& visit_ns = run_.visit_ns();
  if (launch.pieces() == nullptr || launch.kernel().has_long_iterations) return;
  // The estimate fades while none are sent, so that a loop whose work has changed is tried again.
  if (is_heavy()) return visit_ns.add(visit_ns.value() * 0.8);
  no_blocks_ = decltype(no_blocks_)(launch.message().most_blocks);
  blind_tables_.assign(launch.message().slots, no_blocks_.data());
  state_ = State::kSampling;
  if (!survey_.find_errand()) return stop_scouting();
  errand_ = survey_.errand();
  // Copies of hot blocks that are on disk would not outlast a round.
  if (launch.message().policy.kind != placement::Policy::Kind::kAdaptive ||
      !launch.is_on_disk(errand_.slot))
    plan_ = survey_.plan();
  state_ = State::kScouting;
  stops_ = decltype(stops_)(launch.view(errand_.slot)->array->layout.block_count());
  if (errand_.calls && !visit_ns.measured()) return;
  const NodeId self = launch.host().self.node;
  for (const auto& [block, shares] : plan_)
    if (std::ranges::count(shares, self, &placement::Share::node) > 0 &&
        run_.launch().home_of({errand_.slot, block})->node != self &&
        !launch.has_kept({errand_.slot, block}))
      run_.guests().expect({errand_.slot, block});
}

void Visits::stop_scouting() {
  if (state_ == State::kSampling) {
    survey_.spoil();
    run_.guests().end_sample();
  }
  state_ = State::kOff;
  detail::context.tables = run_.launch().tables();
}

Index Visits::round_size() const {
  const Launch& launch = run_.launch();
  const placement::Average& visit_ns = run_.visit_ns();
  // A loop that reduces nothing mostly assigns an element instead.
  const std::size_t value_size = std::max(launch.kernel().value_size, sizeof(Bits));
  const auto fitting = static_cast<Index>(launch.working_bytes() / kMostRounds /
                                          (Round::kBytesPerVisitor + 3 * value_size));
  // Each round may have to read every block, so memory is better spent on rounds than on blocks.
  if (launch.is_on_disk(errand_.slot) && (visit_ns.measured() || !errand_.calls))
    return std::min(kRoomOnDisk * fitting, launch.pieces()->left() + kPieceIterations);
  const Index most = std::min({fitting, kLargestRound, launch.pieces()->left() + kPieceIterations});
  if (!visit_ns.measured()) return errand_.calls ? kTrialRound : most;
  return std::min(most, static_cast<Index>(kRoundNs / visit_ns.value()));
}

bool Visits::has_room() {
  leaves_piece_ = false;
  // The first few calls on a block find it cold, so they are judged only once a round has ended.
  if (sent_.empty() && !round_ && is_heavy()) state_ = State::kOff;
  if (Pieces* pieces = run_.launch().pieces()) pieces->set_sent(is_scouting());
  if (round_ && (round_->is_full() || !is_scouting())) send_round();
  const bool is_on_trial = errand_.calls && !run_.visit_ns().measured();
  return !is_scouting() || round_ || sent_.size() < (is_on_trial ? 1 : kMostRounds);
}

void Visits::take(OpenPiece& piece) {
  if (!is_scouting()) return;
  const placement::Policy& policy = run_.launch().message().policy;
  if (errand_.calls && policy.kind == placement::Policy::Kind::kFraction) {
    pieces_owed_ += policy.shipped;
    leaves_piece_ = pieces_owed_ < 0.5;
    if (leaves_piece_) return;
    --pieces_owed_;
  }
  if (!round_) round_ = std::make_unique<Round>(run_.launch(), round_size());
  round_->take(piece);
}

std::span<const placement::Share> Visits::shares_of(BlockNumber block) {
  if (const auto planned = plan_.find(block); planned != plan_.end()) return planned->second;
  Launch& launch = run_.launch();
  const workspace::Home* home = launch.home_of({errand_.slot, block});
  only_share_ = {home != nullptr ? home->node : launch.host().self.node, 1};
  const std::vector<NodeId>& nodes = launch.message().nodes;
  if (launch.message().policy.kind == placement::Policy::Kind::kRandom && run_.next_id() % 3 == 0)
    only_share_.node = nodes[run_.next_id() % nodes.size()];
  return {&only_share_, 1};
}

std::optional<NodeId> Visits::holder_of(const workspace::BlockKey& key) const {
  const auto planned = key.first == errand_.slot ? plan_.find(key.second) : plan_.end();
  if (planned == plan_.end()) return std::nullopt;
  const std::vector<placement::Share>& shares = planned->second;
  return shares[number(run_.launch().host().self.node) % shares.size()].node;
}

std::optional<NodeId> Visits::source_of(const workspace::BlockKey& key) const {
  const auto planned = key.first == errand_.slot ? plan_.find(key.second) : plan_.end();
  if (planned == plan_.end()) return std::nullopt;
  Launch& launch = run_.launch();
  const NodeId owner = launch.home_of(key)->node;
  const NodeId source =
      run_.model().copy_source(owner, key_of(*launch.view(key.first), key.second), planned->second);
  return source == owner ? std::nullopt : std::optional(source);
}

bool Visits::send_round() {
  if (!round_) return false;
  const Launch& launch = run_.launch();
  for (const RunVisits::Stop& stop : round_->stops()) stops_[stop.block] = 0;
  auto messages = round_->deal({.launch = launch.ref(),
                                .origin = launch.host().self.node,
                                .slot = errand_.slot,
                                .calls = errand_.calls},
                               [this](BlockNumber block) { return shares_of(block); });
  const auto sent = sent_.insert(sent_.end(), {std::move(round_)});
  for (const auto& [node, visits] : messages) {
    sent->awaited.insert(node);
    send(node, visits,
         [this, sent, node = node, visits = visits,
          sent_ns = launch.age_ns()](const RunVisits::Reply& reply) {
           Launch& launch = run_.launch();
           if (!launch.has_failed())
             if (Status status = sent->round->unpack(visits, reply); !status.ok())
               return launch.give_up(std::move(status));
           sent->waits_ns.push_back(launch.age_ns() - sent_ns);
           sent->awaited.erase(sent->awaited.find(node));
           if (sent->awaited.empty()) end(sent);
         });
  }
  if (messages.empty()) end(sent);
  return true;
}

void Visits::send(NodeId node, RunVisits visits,
                  std::function<void(const RunVisits::Reply&)> done) {
  Launch& launch = run_.launch();
  visits.id = run_.next_id();
  visits.answered = std::exchange(answered_[node], {});
  const auto answered = [this, node, visits, done = std::move(done)](RunVisits::Reply& reply) {
    Launch& launch = run_.launch();
    if (!reply.outcome.status.ok()) return launch.report(std::move(reply.outcome));
    if (!Party::fits(launch, visits, reply))
      return launch.give_up(
          fault(Code::kInvalid, "a worker's reply fits no iterations of its loop"));
    answered_[node].push_back(visits.id);
    launch.note_failure(reply.lowest_failure);
    run_.add(std::move(reply.outcome));
    done(reply);
  };
  const auto post = [answered, executor = &run_.executor(),
                     launch = launch.shared_from_this()](RunVisits::Reply reply) {
    executor->post(launch, [answered, reply = std::move(reply)](Run&) mutable { answered(reply); });
  };
  if (node == launch.host().self.node)
    return run_.host(std::make_shared<Party>(launch.shared_from_this(), visits, post));
  run_.traffic().iterations_sent += visits.count();
  launch.call<RunVisits>(node, visits,
                         [post](RunVisits::Reply reply, Duration) { post(std::move(reply)); });
}

std::vector<NodeId> Visits::helpable() const {
  const Launch& launch = run_.launch();
  std::vector<NodeId> nodes;
  if (sent_.empty() ||
      (errand_.calls && launch.message().policy.kind == placement::Policy::Kind::kFraction))
    return nodes;
  std::ranges::remove_copy(sent_.front().awaited, std::back_inserter(nodes),
                           launch.host().self.node);
  return nodes;
}

// Among hundreds of nodes one is nearly always late, as it waits for copies. Leaving the plan makes
// other copies, so it pays only if the rest of the loop would take much longer than that wait.
bool Visits::is_held_up(const std::vector<double>& waits_ns) const {
  const Launch& launch = run_.launch();
  if (!errand_.calls || launch.message().policy.kind != placement::Policy::Kind::kAdaptive ||
      waits_ns.empty() || launch.is_on_disk(errand_.slot))
    return false;
  const double left_ns = static_cast<double>(launch.pieces()->left()) * run_.visit_ns().value() /
                         launch.host().threads;
  return waits_ns.back() > kLateness * waits_ns[waits_ns.size() / 2] + kLeastLateNs &&
         left_ns > kLateness * waits_ns.back();
}

void Visits::end(std::list<Sent>::iterator sent) {
  for (OpenPiece* piece : sent->round->pieces()) run_.cursor().release(*piece);
  if (is_held_up(sent->waits_ns)) state_ = State::kOff;
  sent_.erase(sent);
}

}  // namespace tarn::worker
