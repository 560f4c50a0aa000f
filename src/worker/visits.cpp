#include "worker/visits.hpp"

#include "worker/run.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kMostRounds = 2;  // One is scouted while the other is away.
constexpr Index kLargestRound = 1 << 20;
constexpr Index kTrialRound = 256;  // Of calls that have never been timed.
constexpr double kRoundNs = 200e6;
// A heavier iteration hardly notices how it travels, and gains from being placed by itself.
constexpr double kHeavyNs = 40e3;
// Likewise all do, once a node or a link has fallen this far behind the usual one.
constexpr double kLateness = 3;
constexpr double kLeastLateNs = 100e6;

}  // namespace

void Visits::begin() {
  const Launch& launch = run_.launch();
  const cost::Average& visit_ns = run_.visit_ns();
  if (launch.pieces() == nullptr || launch.kernel().has_long_iterations ||
      visit_ns.value() > kHeavyNs)
    return;
  no_blocks_ = decltype(no_blocks_)(launch.message().most_blocks);
  blind_tables_.assign(launch.message().slots, no_blocks_.data());
  state_ = State::kSampling;
  if (!survey_.find_errand()) return stop_scouting();
  errand_ = survey_.errand();
  plan_ = survey_.plan();
  state_ = State::kScouting;
  stops_ = decltype(stops_)(launch.view(errand_.slot)->array->layout.block_count());
  if (errand_.calls && !visit_ns.measured()) return;
  const NodeId self = launch.host().self.node;
  for (const auto& [block, shares] : plan_)
    if (std::ranges::count(shares, self, &cost::Share::node) > 0 &&
        run_.launch().home_of({errand_.slot, block})->node != self)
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
  const cost::Average& visit_ns = run_.visit_ns();
  const auto fitting =
      static_cast<Index>(launch.working_bytes() / kMostRounds /
                         (Round::kBytesPerVisitor + 3 * launch.kernel().value_size));
  // Each round may have to read every block, which outweighs all else.
  if (launch.is_on_disk(errand_.slot) && (visit_ns.measured() || !errand_.calls))
    return std::min(fitting, launch.pieces()->left() + kPieceIterations);
  const Index most = std::min({fitting, kLargestRound, launch.pieces()->left() + kPieceIterations});
  if (!visit_ns.measured()) return errand_.calls ? kTrialRound : most;
  return std::min(most, static_cast<Index>(kRoundNs / visit_ns.value()));
}

bool Visits::has_room() {
  // The first few calls on a block find it cold, so they are judged only once a round has ended.
  if (sent_.empty() && !round_ && run_.visit_ns().value() > kHeavyNs) state_ = State::kOff;
  if (round_ && (round_->is_full() || !is_scouting())) send_round();
  const bool is_on_trial = errand_.calls && !run_.visit_ns().measured();
  return !is_scouting() || round_ || sent_.size() < (is_on_trial ? 1 : kMostRounds);
}

void Visits::take(OpenPiece& piece) {
  if (!is_scouting()) return;
  if (!round_) round_ = std::make_unique<Round>(run_.launch(), round_size());
  round_->take(piece);
}

std::span<const cost::Share> Visits::shares_of(BlockNumber block) {
  if (const auto planned = plan_.find(block); planned != plan_.end()) return planned->second;
  Launch& launch = run_.launch();
  const workspace::Home* home = launch.home_of({errand_.slot, block});
  only_share_ = {home != nullptr ? home->node : launch.host().self.node, 1};
  const std::vector<NodeId>& nodes = launch.message().nodes;
  if (launch.message().policy.kind == cost::Policy::Kind::kRandom && run_.next_id() % 3 == 0)
    only_share_.node = nodes[run_.next_id() % nodes.size()];
  return {&only_share_, 1};
}

std::optional<NodeId> Visits::holder_of(const workspace::BlockKey& key) const {
  const auto planned = key.first == errand_.slot ? plan_.find(key.second) : plan_.end();
  if (planned == plan_.end()) return std::nullopt;
  const std::vector<cost::Share>& shares = planned->second;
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
  const auto sent = sent_.insert(sent_.end(), {std::move(round_), messages.size()});
  for (auto& [node, visits] : messages) {
    visits.id = run_.next_id();
    visits.answered = std::exchange(answered_[node], {});
    send(sent, node, visits);
  }
  if (messages.empty()) end(sent);
  return true;
}

void Visits::send(std::list<Sent>::iterator sent, NodeId node, const RunVisits& visits) {
  Launch& launch = run_.launch();
  const auto done = [this, sent, node, visits, executor = &run_.executor(),
                     launch = launch.shared_from_this(),
                     sent_ns = launch.age_ns()](RunVisits::Reply reply) {
    executor->post(launch, [=, this, reply = std::move(reply)](Run& run) mutable {
      sent->waits_ns.push_back(run.launch().age_ns() - sent_ns);
      answered_[node].push_back(visits.id);
      answered(sent, visits, std::move(reply));
    });
  };
  if (node == launch.host().self.node)
    return run_.host(std::make_shared<Party>(launch.shared_from_this(), visits, done));
  run_.traffic().iterations_sent += visits.count();
  launch.call<RunVisits>(node, visits,
                         [done](RunVisits::Reply reply, Duration) { done(std::move(reply)); });
}

void Visits::answered(std::list<Sent>::iterator sent, const RunVisits& visits,
                      RunVisits::Reply reply) {
  Launch& launch = run_.launch();
  if (!reply.outcome.status.ok()) return launch.report(std::move(reply.outcome));
  launch.note_failure(reply.lowest_failure);
  if (!launch.has_failed())
    if (Status status = sent->round->unpack(visits, reply); !status.ok())
      return launch.give_up(std::move(status));
  run_.add(std::move(reply.outcome));
  if (sent->waits_ns.size() == sent->messages) end(sent);
}

// Among hundreds of nodes one is nearly always late, as it waits for copies. Leaving the plan makes
// other copies, so it pays only if the rest of the loop would take much longer than that wait.
bool Visits::is_held_up(const std::vector<double>& waits_ns) const {
  const Launch& launch = run_.launch();
  if (!errand_.calls || launch.message().policy.kind != cost::Policy::Kind::kAdaptive ||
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
