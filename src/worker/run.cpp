#include "worker/run.hpp"

#include <cxxabi.h>

#include <random>

namespace tarn::worker {
namespace {

// No iteration starts while this much is suspended, or on its way to other workers.
constexpr std::size_t kMostParkedBytes = std::size_t{32} << 20;
constexpr std::size_t kMostBytesAwaited = std::size_t{32} << 20;
constexpr std::size_t kMostDeliveries = 16;

// How many fibers run before the thread looks at its other work.
constexpr int kSlice = 256;
constexpr int kCallSlice = 32;

std::uint64_t random_id() {
  // On the heap, as Python can load libtarn.so only if its thread-locals total under 1.5 kB.
  thread_local const auto kRandom = std::make_unique<std::mt19937_64>(
      std::random_device{}() * (std::uint64_t{1} << 32) + std::random_device{}());
  return (*kRandom)();
}

}  // namespace

Run::Run(Executor& executor, std::shared_ptr<Launch> launch, bool first)
    : executor_(executor),
      fibers_(executor.fibers()),
      launch_(std::move(launch)),
      model_({launch_->message().policy, launch_->host().self.node, launch_->message().nodes,
              launch_->host().threads},
             executor.links(), random_id()),
      no_targets_(std::nullopt, launch_->message().slots),
      exceptions_(abi::__cxa_get_globals()),
      cursor_(*launch_),
      partials_(launch_->kernel(), launch_->state()),
      message_id_(random_id()) {
  if (Status status = adopt(launch_->message().job.ambient.process); !status.ok())
    launch_->give_up(std::move(status));
  const auto* single = std::get_if<SingleCall>(&launch_->message().kind);
  if (first && single != nullptr && single->runner == launch_->host().self.node)
    start_single_call();
}

Run::~Run() { making_single_call_ = false; }

// It is a call shipped from the caller, whose writes are then passed on like an iteration's.
void Run::start_single_call() {
  const Buffer& packed = launch_->message().job.packed;
  CallRecords call;
  std::ranges::copy(packed.bytes(),
                    call.begin({.size = static_cast<std::uint32_t>(packed.size())}));
  making_single_call_ = true;
  serve(std::make_shared<Incoming>(
      launch_, launch_->kernel(), 1, call.take(), [this](RunCalls::Reply reply) {
        if (reply.given_up) return;
        making_single_call_ = false;
        traffic().ran_ns = launch_->age_ns() - traffic().queued_ns;
        const CallRecord result(reply.records.data() + reply.offsets.front());
        if (result.header.state != CallHeader::State::kOk) {
          outcome_.failure = {0,
                              {reinterpret_cast<const char*>(result.bytes), result.header.size},
                              result.header.state == CallHeader::State::kCrashed};
          return;
        }
        outcome_.partials.push_back({.bytes = {result.bytes, result.bytes + result.header.size}});
        import_writes(result);
        pass_on_writes(0);
      }));
}

bool Run::advance() {
  running = this;
  const ambient::Ambient::Turn turn(ambient_);
  detail::context.tables = launch_->tables();
  detail::context.in_body = true;
  detail::context.window = {};
  reads_.begin_slice();
  calls_.begin_slice();
  if (!std::exchange(has_begun_, true)) visits_.begin();
  if (fold_ended() || resume_ready() || start_replays()) return true;
  // Both get a turn, or a node in demand would start its own iterations only after everybody
  // else's.
  const bool served = start_calls();
  if (start_tile() || start_iterations() || start_guests() || served) return true;
  bool sent = reads_.send_all();
  sent |= parts_.send_all();
  return calls_.send_all() || lanes_.run_all() || sent || relief_.offer() || report_if_done();
}

std::size_t Run::concurrency() const {
  const bool starts_more = !cursor_.is_exhausted() && !visits_.is_scouting() &&
                           launch_->pieces() != nullptr && !launch_->kernel().has_long_iterations;
  if (starts_more) return Reads::kMostAwaited;
  return std::min<std::size_t>(Reads::kMostAwaited,
                               suspended_ + reads_.awaited() + guests_.waiting());
}

void Run::serve(std::shared_ptr<Incoming> batch) {
  reads_.begin_serving();
  batch->expect(site_of(*batch).body_ns.value());
  unstarted_.add(*batch);
  incoming_[batch.get()] = batch;
}

std::uint64_t Run::await(NodeId node, Awaiting awaiting) {
  awaiting.exchange = model_.sent(node, awaiting.load_ns, awaiting.bytes + awaiting.reply_bytes);
  bytes_awaited_ += awaiting.bytes + awaiting.reply_bytes;
  awaiting_.emplace(++tickets_, std::move(awaiting));
  return tickets_;
}

void Run::answered(std::uint64_t ticket, Load load, Duration taken, Answers answers) {
  Awaiting awaiting = std::move(awaiting_.extract(ticket).mapped());
  bytes_awaited_ -= awaiting.bytes + awaiting.reply_bytes;
  model_.answered(awaiting.exchange, {awaiting.bytes + answers.values.size(),
                                      static_cast<double>(taken.count()) - load.held_ns,
                                      load.backlog_ns, load.callers});
  wake(std::move(awaiting.fibers), std::move(answers));
}

bool Run::resume_ready() {
  if (ready_.empty()) return false;
  Ready& ready = ready_.front();
  const Answers& answers = ready.answers;
  for (int turn = 0; turn < kSlice && ready.fibers.count() > 0 && !launch_->is_over();
       ++turn, ++ready.next) {
    const std::size_t offset =
        answers.offsets.empty() ? ready.next * answers.stride : answers.offsets[ready.next];
    --suspended_;
    stopped(fibers_.resume(ready.fibers, answers.values.data() + offset));
  }
  if (ready.fibers.count() == 0) ready_.pop_front();
  return true;
}

bool Run::start_replays() {
  if (!replays_.has_ready()) return false;
  for (int turn = 0; turn < kSlice && replays_.has_ready() && !launch_->is_over(); ++turn)
    start({.kind = Strand::Kind::kReplays});
  return true;
}

bool Run::start_calls() {
  int turn = 0;
  for (; turn < kCallSlice && !launch_->is_over(); ++turn) {
    const std::optional<CallQueue::Call> call = unstarted_.take();
    if (!call) break;
    start({.kind = Strand::Kind::kCall, .position = call->position, .batch = call->batch});
  }
  return turn > 0;
}

// The first test lets one iteration run however much other launches on this thread have parked.
bool Run::has_room_to_wait() {
  const std::size_t room = launch_->working_bytes();
  if (outbox_.is_full(launch_->is_paging() ? room / 4 : room)) deliver_writes();
  return (suspended_ == 0 || Fibers::parked_bytes() < std::min(kMostParkedBytes, room / 2)) &&
         !reads_.is_crowded() && bytes_awaited_ <= std::min(kMostBytesAwaited, room / 2) &&
         deliveries_ < kMostDeliveries && !calls_.has_enough_under_way();
}

bool Run::start_iterations() {
  if (!has_room_to_wait()) return false;
  if (cursor_.piece() == nullptr) {
    if (!visits_.has_room()) return false;
    if (cursor_.lingering_bytes() > launch_->working_bytes()) return visits_.send_round();
    if (!cursor_.open_next_piece()) {
      visits_.stop_scouting();
      return visits_.send_round();
    }
    visits_.take(*cursor_.piece());
  }
  for (int turn = 0;
       turn < kSlice && cursor_.piece() != nullptr && bytes_awaited_ < kMostBytesAwaited &&
       !reads_.is_crowded() && !launch_->is_over();
       ++turn)
    start({.kind = Strand::Kind::kRows, .piece = cursor_.piece()});
  return true;
}

bool Run::start_tile() {
  Sweeps* sweeps = launch_->sweeps();
  const stencil_form::Tile* tile = sweeps != nullptr ? sweeps->next_tile() : nullptr;
  if (tile != nullptr) start({.kind = Strand::Kind::kTile, .tile = tile});
  return tile != nullptr;
}

bool Run::fold_ended() {
  OpenPiece* piece = cursor_.take_ended();
  if (piece == nullptr) return false;
  if (piece->party != nullptr) {
    see_off(*piece->party);
  } else if (launch_->kernel().fold != nullptr && !launch_->has_failed()) {
    start({.kind = Strand::Kind::kFold, .piece = piece});
  }
  return true;
}

bool Run::deliver_writes() {
  Outcome touched;
  auto messages = address_writes(outbox_.take(), launch_->workspace(), launch_->ref(), touched);
  if (!touched.status.ok()) {
    launch_->report(std::move(touched));
    return true;
  }
  outcome_.add(std::move(touched));
  for (auto& [node, delivery] : messages) {
    if (node == launch_->host().self.node) {
      for (workspace::BlockWrites& writes : delivery.writes) launch_->keep(std::move(writes));
      continue;
    }
    ++deliveries_;
    delivery.id = next_id();
    launch_->call<Deliver>(node, delivery, [delivered = later([](Run& run) {
                                              --run.deliveries_;
                                            })](Nothing, Duration) { delivered(); });
  }
  return !messages.empty();
}

bool Run::start_loan() {
  if (loans_.empty()) return false;
  loan_ = std::move(loans_.front());
  loans_.pop_front();
  cursor_.borrow(loan_->take_pieces());
  reported_ = false;
  return true;
}

// It reports on its own pieces first, and then on each loan, and on visitors that come later.
bool Run::report_if_done() {
  if (reported_) return start_loan();
  if (making_single_call_ || !cursor_.is_exhausted() || cursor_.has_open_pieces() ||
      !guests_.empty())
    return false;
  if (launch_->sweeps() != nullptr && launch_->sweeps()->has_tiles()) return false;
  if (!launch_->has_failed() && deliver_writes()) return true;
  if (deliveries_ > 0) return false;
  reported_ = true;
  for (const auto& [slot, block] : std::exchange(reads_.unreported(), {}))
    outcome_.read[launch_->view(slot)->array->spec.id].add(block);
  for (Partial& partial : partials_.take()) outcome_.partials.push_back(std::move(partial));
  calls_.report(outcome_);
  if (std::exchange(reports_to_guest_, false)) {
    std::exchange(last_guest_, nullptr)->reply(std::exchange(outcome_, {}));
    return true;
  }
  if (loan_) {
    std::exchange(loan_, nullptr)->repay(std::exchange(outcome_, {}));
    return true;
  }
  outcome_.traffic.add({.threads = 1,
                        .round_trip_ns = model_.links().round_trip_ns(),
                        .ns_per_byte = model_.links().ns_per_byte()});
  launch_->report(std::exchange(outcome_, {}));
  return true;
}

}  // namespace tarn::worker
