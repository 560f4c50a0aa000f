#include "simulator/caller.hpp"

#include <algorithm>
#include <set>

namespace tarn::sim {

using namespace std::chrono_literals;
using Kind = blocks::ElementOp::Kind;

namespace {

bool excused(Code code, const Plan& plan) {
  switch (code) {
    case Code::kNoMajority:
    case Code::kOutcomeUnknown:
    case Code::kSnapshotLost:
      return true;
    case Code::kExpired:
      return plan.lets_sessions_expire();
    case Code::kNoSpace:
    case Code::kIo:
      // A leader knows that a follower can't write, and not why.
      return plan.has(Fault::kFullDisk) || plan.has(Fault::kFailedSync) ||
             plan.has(Fault::kCrashInMidWrite);
    case Code::kCorrupt:
      return plan.has(Fault::kCorruptSector);
    default:
      return false;
  }
}

}  // namespace

Caller::Caller(Workload& workload, Process& process, store::Client& client, bool strict)
    : workload_(workload),
      ledger_(workload.ledger),
      random_(workload.world.random()),
      process_(process),
      strict_(strict),
      number_(workload.callers_made++),
      client_(client) {}

void Caller::start(Routine<> routine) {
  routine_.emplace(std::move(routine));
  routine_->start();
}

Ledger::Entry Caller::begin(const std::string& what, std::vector<history::Access> accesses) {
  activity_ = fmt::format("caller {}'s {}", number_, what);
  return ledger_.begin(activity_, std::move(accesses));
}

Status Caller::vet(Status status, std::initializer_list<Code> expected) {
  if (status.ok()) return status;
  spdlog::info("{} got fault {}: {}", activity_, number(status.code), status.message);
  if (status.code == Code::kSplit && !client_.map().splits.firsts.empty()) {
    ledger_.reach("refused by a group that has split");
    return status;
  }
  if (expects_any_fault_ || (removable_ && status.code == Code::kNotFound)) return status;
  if (std::ranges::count(expected, status.code) == 0 &&
      (strict_ || !excused(status.code, workload_.plan))) {
    ledger_.violate("{} got fault {} without cause: {}", activity_, number(status.code),
                    status.message);
  }
  return status;
}

const layout::Layout& Caller::layout() {
  if (!layout_) layout_.emplace(array_over(client_.map(), "").layout);
  return *layout_;
}

Routine<> Caller::connect() {
  activity_ = fmt::format("caller {}'s connect", number_);
  const auto connected = co_await until([&](auto done) { client_.connect(done); });
  co_return vet(connected.status(), {Code::kUnreachable});
}

Routine<> Caller::work() {
  for (Status connected = co_await connect(); !connected.ok(); connected = co_await connect()) {
    (void)co_await sleep(process_, 200ms);
  }
  while (!workload_.stopping) {
    (void)co_await perform(random_.pick(workload_.plan.work));
    // Bursts make operations of different callers overlap even on a quick network.
    if (random_.chance(0.5)) continue;
    const Duration period = 2 * workload_.plan.between_operations;
    (void)co_await sleep(process_, period - workload_.world.now() % period);
  }
  co_return Status{};
}

Routine<> Caller::perform(Work kind) {
  switch (kind) {
    case Work::kRead:
      return element(Kind::kRead, random_.pick(workload_.blocks));
    case Work::kWrite:
      return element(Kind::kWrite, random_.pick(workload_.blocks));
    case Work::kFetchAdd:
      return element(Kind::kFetchAdd, random_.pick(workload_.blocks));
    case Work::kCompareExchange:
      return element(Kind::kCompareExchange, random_.pick(workload_.blocks));
    case Work::kSnapshot:
      return read_all(random_.chance(0.5) ? workload_.blocks : some_blocks());
    case Work::kAskAboutName:
      return random_.chance(0.7) ? ask_about_name(recent_name()) : settle_name(recent_name());
    case Work::kCatalog: {
      const auto name = static_cast<std::uint32_t>(random_.below(kScratchNames));
      if (random_.chance(0.4)) return random_.chance(0.7) ? open_array(name) : list_arrays();
      return random_.chance(0.6) ? create_array(name) : remove_array(name);
    }
    case Work::kCopy:
      if (workload_.copies.empty() || random_.chance(0.15)) return copy_arrays();
      return random_.chance(0.75) ? write_to_copy() : remove_and_undelete();
    default:
      return transact(kind, some_blocks());
  }
}

std::vector<Block> Caller::some_blocks() {
  std::set<Block> chosen;
  for (auto left = random_.between(1, 4); left > 0; --left)
    chosen.insert(random_.pick(workload_.blocks));
  return {chosen.begin(), chosen.end()};
}

// Stands for a loop's running time, which now and then is longer than any lease.
Routine<> Caller::dawdle() {
  if (random_.chance(0.3)) {
    (void)co_await sleep(process_, random_.between(0s, random_.chance(0.03) ? 6s : 20ms));
  }
  co_return Status{};
}

Routine<> Caller::element(Kind kind, Block block) {
  const auto offset = static_cast<std::uint32_t>(random_.below(kBlockElements));
  const history::Cell cell = block.cell(offset);
  const history::Value operand =
      kind == Kind::kFetchAdd ? random_.between(1, 9999) : ledger_.fresh_value();
  const blocks::ElementOp op{kind,   block.array, kShape,           block.number,
                             offset, operand,     last_seen_[cell], {kBlockElements}};

  std::vector<history::Access> accesses;
  if (kind == Kind::kWrite) accesses.push_back(history::write(cell, operand));
  if (kind == Kind::kFetchAdd) accesses.push_back(history::add(cell, operand));
  if (kind == Kind::kCompareExchange)
    accesses.push_back(history::exchange(cell, op.expected, operand));
  const auto entry =
      begin(fmt::format("element operation in group {}", number(block.group_in(client_.map()))),
            accesses);
  const auto before =
      co_await until<blocks::Bits>([&](auto done) { client_.element_in(layout(), op, done); });

  if (before.ok() && kind != Kind::kWrite) {
    accesses.insert(accesses.begin(), history::read(cell, *before));
    ledger_[entry].accesses = accesses;
    last_seen_[cell] = *before;
  }
  ledger_.end(entry, before.status());
  if (before.ok()) ledger_.reach("element operation");
  if (before.code() == Code::kOutcomeUnknown && random_.chance(0.7)) (void)co_await settle(entry);
  co_return vet(before.status());
}

}  // namespace tarn::sim
