#include "worker/loans.hpp"

#include "worker/cpu_time.hpp"
#include "worker/launch.hpp"

namespace tarn::worker {
namespace {

constexpr int kAskedAtOnce = 2;  // Each that accepts leads to as many more.

}  // namespace

Lender::Lender(Launch& launch) : launch_(launch), cpu_ns_at_first_(process_cpu_ns()) {}

void Lender::begin() {
  const placement::Policy::Kind policy = launch_.message().policy.kind;
  if (policy == placement::Policy::Kind::kAdaptive) review_later();
  if (policy == placement::Policy::Kind::kRandom) lend(any_node(), launch_.pieces()->left() / 4);
}

void Lender::review_later() {
  if (launch_.pieces()->left() == 0 || launch_.is_over()) return;
  const double wait_ns = placement::ns_until_review(pace(), launch_.host().threads);
  launch_.host().loop.after(Duration(static_cast<std::int64_t>(wait_ns)),
                            [this, launch = launch_.weak_from_this()] {
                              const std::shared_ptr<Launch> held = launch.lock();
                              if (!held) return;
                              canvass();
                              review_later();
                            });
}

placement::Pace Lender::pace() const {
  const Pieces& pieces = *launch_.pieces();
  return {.started = pieces.handed_out() - lent_,
          .left = pieces.left(),
          .elapsed_ns = launch_.age_ns(),
          .cpu_ns = process_cpu_ns() - cpu_ns_at_first_,
          .borrowers = static_cast<std::uint32_t>(asked_.size()),
          .round_trip_ns = round_trip_ns_.value()};
}

Index Lender::loan_size() const {
  const bool adapts = launch_.message().policy.kind == placement::Policy::Kind::kAdaptive;
  return adapts && !launch_.pieces()->are_sent() ? placement::iterations_to_lend(pace()) : 0;
}

// A loan of nothing asks whether a worker is idle.
void Lender::canvass() {
  if (loan_size() == 0) return;
  for (int k = 0; k < kAskedAtOnce; ++k) lend(any_node(), 0);
}

void Lender::lend(NodeId node, Index iterations) {
  if (node == launch_.host().self.node || asked_.contains(node) || !launch_.expect_report()) return;
  asked_.insert(node);
  RunPieces loan{launch_.ref(), launch_.host().loop.random()};
  Index lent = 0;
  while (lent < iterations) {
    const std::optional<Piece> piece = launch_.pieces()->next();
    if (!piece) break;
    loan.pieces.push_back(piece->ref());
    lent += piece->iterations.count;
  }
  lent_ += lent;
  launch_.call<RunPieces>(node, loan, [this, node, lent](RunPieces::Reply reply, Duration taken) {
    asked_.erase(node);
    if (lent == 0) round_trip_ns_.add_time(static_cast<double>(taken.count()), 1.5);
    if (const Index more = reply.idle ? loan_size() : 0; more > 0) {
      lend(node, more);
      if (lent == 0) canvass();
    }
    reply.outcome.traffic.iterations_moved += lent;
    launch_.report(std::move(reply.outcome));
  });
}

NodeId Lender::any_node() const {
  const std::vector<NodeId>& nodes = launch_.message().nodes;
  return nodes[launch_.host().loop.random() % nodes.size()];
}

Loan::Loan(std::shared_ptr<Launch> launch, std::vector<Piece> pieces,
           std::function<void(RunPieces::Reply)> reply)
    : launch_(std::move(launch)), pieces_(std::move(pieces)), reply_(std::move(reply)) {
  ++launch_->host().loans;
}

Loan::~Loan() {
  if (reply_) repay(launch_->why_over());
}

void Loan::repay(Outcome outcome) {
  --launch_->host().loans;
  const bool idle = outcome.status.ok() && !outcome.failure && launch_->host().has_idle_thread();
  std::exchange(reply_, nullptr)({idle, std::move(outcome)});
}

}  // namespace tarn::worker
