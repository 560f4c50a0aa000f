#include "caller/loops/hold_up_watch.hpp"

#include "caller/loops/connection.hpp"
#include "worker/protocol/silence.hpp"

namespace tarn::loops {
namespace {

// Waits are counted in ticks, so that a pause of this process is nobody's fault.
constexpr Duration kHoldUpTick = std::chrono::milliseconds(50);
constexpr Duration kLatenessLasts = std::chrono::seconds(1);
constexpr net::CallOptions kAskForStance{.timeout = std::chrono::seconds(1)};

}  // namespace

struct HoldUpWatch::Ledger::Poll {
  recovery::Look look;
  std::size_t unanswered = 0;  // By nodes that are not in doubt. No other is waited for.
};

void HoldUpWatch::watch(std::uint64_t name, Wait wait) {
  waits_.emplace(name, std::move(wait));
  start_ticking();
}

void HoldUpWatch::set_unfit(std::vector<NodeId> nodes) {
  unfit_ = std::move(nodes);
  start_ticking();
}

void HoldUpWatch::note_late(NodeId node) {
  late_[node] = transport_.scheduler().now();
  start_ticking();
}

void HoldUpWatch::start_ticking() {
  if (waits_.empty() || (unfit_.empty() && late_.empty()) || std::exchange(ticking_, true)) return;
  transport_.scheduler().after(kHoldUpTick, [this] { tick(); });
}

void HoldUpWatch::tick() {
  const Time now = transport_.scheduler().now();
  std::erase_if(late_, [&](const auto& entry) { return now - entry.second > kLatenessLasts; });
  ticking_ = false;
  start_ticking();
  std::set doubted(unfit_.begin(), unfit_.end());
  for (const auto& [node, time] : late_) doubted.insert(node);

  std::map<Ledger*, Waits> by_ledger;
  for (const auto& [name, wait] : waits_) {
    if (std::ranges::any_of(wait.nodes, [&](NodeId node) { return doubted.contains(node); }))
      by_ledger[wait.work.ledger.get()].push_back(&wait);
  }
  for (const auto& [ledger, waits] : by_ledger) {
    Duration spent{};
    Duration least{};
    for (const Wait* wait : waits) {
      spent = std::max(spent, now - wait->work.began);
      least = std::max(least, wait->work.least_wait);
    }
    ledger->unseen_ += kHoldUpTick;
    if (ledger->poll_ && ledger->poll_->unanswered == 0) judge(*ledger, waits, spent, least);
    if (!ledger->poll_ &&
        ledger->unseen_ + kHoldUpTick >= recovery::HoldUps::between_looks(spent, least))
      ask(*ledger, waits, doubted);
  }
}

void HoldUpWatch::ask(Ledger& ledger, const Waits& waits, const std::set<NodeId>& doubted) {
  const auto poll = ledger.poll_ = std::make_shared<Ledger::Poll>();
  recovery::Look& look = poll->look;
  look = {.at = transport_.scheduler().now(), .doubted = doubted};
  for (const Wait* wait : waits) {
    for (const NodeId node : wait->nodes) look.stances.try_emplace(node);
    const std::vector<NodeId> owing = wait->owing();
    if (std::ranges::all_of(owing, [&](NodeId node) { return doubted.contains(node); }))
      look.owing.insert(owing.begin(), owing.end());
  }
  const ProgramId program = waits.front()->work.program;
  const worker::TellStance question{ledger.workspace_};
  std::vector<NodeId> others;
  for (const auto& [node, stance] : look.stances) {
    if (!doubted.contains(node)) {
      others.push_back(node);
      continue;
    }
    // By itself, since a branch of the tree would wait for it.
    net::call(transport_, {node, program}, question, kAskForStance,
              [poll, node = node](const Result<placement::Stance>& reply) {
                if (reply.ok()) poll->look.stances[node] = *reply;
              });
  }
  poll->unanswered = others.size();
  if (others.empty()) return;
  transport_.call_each(requests_for(others, program, question), kAskForStance,
                       [poll, others](std::size_t position, Result<Buffer> bytes) {
                         const auto reply = net::parse<placement::Stance>(std::move(bytes));
                         if (reply.ok()) poll->look.stances[others[position]] = *reply;
                         --poll->unanswered;
                       });
}

void HoldUpWatch::judge(Ledger& ledger, const Waits& waits, Duration spent, Duration least) {
  const std::shared_ptr poll = std::exchange(ledger.poll_, nullptr);
  poll->look.span = std::exchange(ledger.unseen_, {});
  const std::optional<recovery::HoldUp> hold_up = ledger.hold_ups_.note(poll->look, spent, least);
  for (const Wait* wait : waits)
    if (hold_up && std::ranges::count(wait->nodes, hold_up->node) > 0) wait->give_up(*hold_up);
}

}  // namespace tarn::loops
