#include "caller/loops/lot_dealer.hpp"

#include <absl/cleanup/cleanup.h>

#include "caller/history/recorder.hpp"
#include "caller/loops/interruption.hpp"

namespace tarn::loops {
namespace {

using namespace std::chrono_literals;
using placement::LotBoard;
using worker::Outcome;

constexpr Duration kBetweenJoinings = 500ms;
constexpr Duration kBetweenLooks = 250ms;  // For an interruption.

std::vector<LotBoard::Place> places_of(const WorkerGroup& workers, const worker::LotPass& pass) {
  const catalog::LayoutSpec& layout = std::get<worker::LaunchedLoop>(pass.launch.kind).layout;
  const workspace::LotCut cut = pass.output.cut;
  std::vector<LotBoard::Place> places;
  for (std::uint32_t lot = 0; lot < cut.count(layout); ++lot) {
    const GroupId group = cut.group_of(layout, lot);
    const std::vector<NodeId>& replicas = workers.map().groups.at(number(group));
    places.push_back(
        {workers.homes().home_of(group, cut.slices_of(lot)), {replicas.begin(), replicas.end()}});
  }
  return places;
}

// It lives on the loop's thread. Once it is over, it touches nothing outside itself.
class Dealer : public std::enable_shared_from_this<Dealer> {
 public:
  // What the waiting thread has to do.
  struct Chores {
    bool is_over = false;
    bool watches_homes = false;
    std::vector<NodeId> without_workers;
  };

  Dealer(WorkerGroup& workers, worker::LotPassRef& run, const worker::LotPass& pass, LotWork& work)
      : program_(workers.program()),
        enrolled_(workers.incarnations()),
        run_(run),
        pass_(pass),
        work_(work),
        board_(places_of(workers, pass), work.pass->records) {}

  void begin(const std::set<NodeId>& nodes) {
    const std::uint32_t joining = ++run_.joining;
    const net::Request request = net::request({}, worker::JoinLots{{run_.run, joining}, pass_});
    for (const NodeId node : nodes) {
      result_.work[node] = 0;
      ask_to_join(node, joining, request);
    }
    review();
  }

  void ask_again(NodeId node) {
    if (is_over_) return;
    const std::uint32_t joining = ++run_.joining;
    ask_to_join(node, joining, net::request({}, worker::JoinLots{{run_.run, joining}, pass_}));
  }

  void await_chores(Done<Chores> done) {
    wake_ = std::move(done);
    program_.connection->loop().after(kBetweenLooks, [self = shared_from_this(), wait = ++waits_] {
      if (wait == self->waits_) self->wake();
    });
    review();
  }

  void end(Outcome outcome = {}) {
    if (std::exchange(is_over_, true)) return;
    result_.outcome = std::move(outcome);
    std::set<NodeId> nodes;
    for (auto& [node, worker] : workers_) {
      nodes.insert(node);
      if (worker.part) result_.outcome.parts.push_back(std::move(*worker.part));
    }
    for (const auto& [node, start] : enrolled_.starts) nodes.insert(node);
    program_.connection->transport().call_each(
        requests_for(nodes, enrolled_.program, worker::EndLots{run_.run, pass_.number}), options(),
        [](std::size_t, const auto&) {});
    wake();
  }

  DealtPass take_result() { return std::move(result_); }

 private:
  struct Worker {
    std::uint32_t joining = 0;  // 0 while it is lost.
    std::optional<history::Part> part;
  };

  net::CallOptions options() const {
    return {.patience = std::chrono::milliseconds(pass_.launch.patience_ms)};
  }
  bool is_current(NodeId node, std::uint32_t joining) {
    return !is_over_ && workers_[node].joining == joining;
  }

  void ask_to_join(NodeId node, std::uint32_t joining, net::Request request) {
    workers_[node].joining = joining;
    ++present_;
    request.to = {node, enrolled_.program};
    program_.connection->transport().call(
        std::move(request), options(),
        [this, self = shared_from_this(), node, joining](const Result<Buffer>& reply) {
          if (!is_current(node, joining)) return;
          if (!reply.ok()) return lose(node, reply.status());
          LotBoard::Orders orders;
          board_.join(node, orders);
          send(orders);
        });
  }

  void send(const LotBoard::Orders& orders) {
    for (const auto& [node, lot_try, calls_off] : orders) {
      const std::uint32_t joining = workers_[node].joining;
      const worker::RunLot order{{run_.run, joining}, lot_try.lot, lot_try.number, calls_off};
      net::call(
          program_.connection->transport(), {node, enrolled_.program}, order, options(),
          [this, self = shared_from_this(), node = node, order](Result<worker::Receipt> reply) {
            if (order.calls_off || !is_current(node, order.ref.joining)) return;
            reply.ok() ? take(node, {order.lot, order.lot_try}, std::move(*reply))
                       : lose(node, reply.status());
          });
    }
    review();
  }

  void take(NodeId node, placement::LotTry lot_try, worker::Receipt receipt) {
    Outcome& outcome = receipt.outcome;
    for (history::Part& part : std::exchange(outcome.parts, {}))
      workers_[node].part = std::move(part);
    LotWork::Pass& pass = *work_.pass;
    std::vector<detail::Slot>& slots = pass.output->layer.slots;
    const bool is_wanted = !board_.is_accepted(lot_try.lot);
    if (is_wanted && !outcome.status.ok()) {
      if (!outcome.suspect) outcome.suspect = node;
      return end(std::move(outcome));
    }
    result_.is_unfit = receipt.is_unfit || (is_wanted && pass.blocks > 0 && receipt.blocks > 0 &&
                                            receipt.written != slots);
    if (result_.is_unfit) return end();
    if (outcome.status.ok() && result_.work.contains(node))
      result_.work[node] += static_cast<double>(receipt.blocks);

    LotBoard::Orders orders;
    if (board_.finish(node, lot_try, outcome.status.ok(), orders) && receipt.blocks > 0) {
      slots = std::move(receipt.written);
      pass.blocks += receipt.blocks;
      auto& checksums = pass.output->layer.checksums;
      if (checksums.size() < workspace::Layer::kMostChecksums) checksums.merge(receipt.checksums);
      pass.outcome.add(std::move(outcome));
      work_.lasts() ? pass.output->transaction->make_lasting() : void(needs_homes_ = true);
    }
    send(orders);
  }

  void lose(NodeId node, const Status& status) {
    const Outcome loss{.status = status, .suspect = node};
    const bool is_enrolled = enrolled_.starts.contains(node);
    const bool is_from_outside =
        status.code == Code::kUnreachable || status.code == Code::kBusy ||
        (status.code == Code::kNoWorker && status.reason != Reason::kOwnFailure);
    if (!is_from_outside) return end(loss);
    if (is_enrolled && status.code != Code::kUnreachable && result_.loss.status.ok())
      result_.loss = loss;
    if (is_enrolled) result_.work.erase(node);
    workers_[node].joining = 0;
    LotBoard::Orders orders;
    board_.lose(node, orders);
    if (--present_ == 0 || board_.is_hopeless()) return end(loss);
    if (status.code == Code::kNoWorker) {
      without_workers_.push_back(node);
    } else {
      program_.connection->loop().after(
          kBetweenJoinings, [self = shared_from_this(), node] { self->ask_again(node); });
    }
    send(orders);
  }

  void review() {
    if (!is_over_ && board_.is_done()) end();
    if (!is_over_ && board_.is_hopeless())
      end({.status = fault(Code::kBusy, "a lot has been tried too often")});
    if (is_over_ || needs_homes_ || !without_workers_.empty()) wake();
  }

  void wake() {
    if (wake_)
      std::exchange(wake_,
                    nullptr)(Chores{is_over_, needs_homes_, std::exchange(without_workers_, {})});
  }

  Program& program_;
  const Incarnations enrolled_;
  worker::LotPassRef& run_;
  const worker::LotPass& pass_;
  LotWork& work_;
  LotBoard board_;
  std::map<NodeId, Worker> workers_;
  std::size_t present_ = 0;  // That have joined, or are being asked to.
  std::vector<NodeId> without_workers_;
  bool needs_homes_ = !work_.lasts();
  bool is_over_ = false;
  DealtPass result_;
  Done<Chores> wake_;
  std::uint64_t waits_ = 0;
};

}  // namespace

DealtPass deal_lots(WorkerGroup& workers, worker::LotPassRef& run, const worker::LotPass& pass,
                    const std::set<NodeId>& nodes, LotWork& work) {
  Program& program = workers.program();
  const auto dealer = std::make_shared<Dealer>(workers, run, pass, work);
  const auto on_loop = [&](const auto& task) {
    std::ignore = program.connection->ask([&](store::Client&, const Done<>& done) {
      task();
      done(Nothing{});
    });
  };
  program.workers.meter().begin_work(workers.stake());
  const absl::Cleanup at_end = [&] { program.workers.meter().end_work(); };
  on_loop([&] { dealer->begin(nodes); });
  Outcome outcome;
  while (outcome.status.ok()) {
    const Dealer::Chores chores = *program.connection->ask<Dealer::Chores>(
        [&](store::Client&, auto done) { dealer->await_chores(std::move(done)); });
    if (chores.is_over) break;
    const Incarnations enrolled = workers.incarnations();
    for (const NodeId node : chores.without_workers) {
      if (program.workers.restart(node, enrolled)) on_loop([&] { dealer->ask_again(node); });
    }
    if (interruption != nullptr && *interruption)
      outcome.status = fault(Code::kDenied, "it was interrupted");
    if (!chores.watches_homes || !outcome.status.ok()) continue;
    // The work would be lost with any of them, so they are watched as in a loop at its homes.
    std::vector<NodeId> homes;
    homes.reserve(enrolled.starts.size());
    for (const auto& [node, start] : enrolled.starts) homes.push_back(node);
    outcome = workers.call_each<Nothing>(
        requests_for(homes, enrolled.program, worker::AwaitLots{run.run, pass.number}),
        [](std::size_t, Nothing, Outcome&) {});
    if (!outcome.status.ok()) break;
  }
  on_loop([&] { dealer->end(outcome); });
  DealtPass result = dealer->take_result();
  if (result.loss.status.ok()) result.loss = std::move(outcome);
  return result;
}

}  // namespace tarn::loops
