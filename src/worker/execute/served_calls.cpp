#include "worker/execute/served_calls.hpp"

#include "worker/execute/thread_scheduler.hpp"
#include "worker/leftovers.hpp"

namespace tarn::worker {
namespace {

constexpr int kCallsPerTurn = 32;

}  // namespace

placement::Site& ServedCalls::site_of(const Incoming& batch) const {
  return thread_.executor().site(batch.kernel(), batch.call(0).header.size);
}

void ServedCalls::add(std::shared_ptr<Incoming> batch) {
  thread_.reads().begin_serving();
  batch->expect(site_of(*batch).body_ns.value());
  unstarted_.add(*batch);
  batches_[batch.get()] = batch;
}

// It is a call shipped from the caller, whose writes are then passed on like an iteration's.
void ServedCalls::begin_single_call() {
  Launch& launch = thread_.launch();
  const Buffer& packed = launch.message().job.packed;
  CallRecords call;
  std::copy_n(packed.data(), packed.size(),
              call.begin({.size = static_cast<std::uint32_t>(packed.size())}));
  making_single_call_ = true;
  const auto ended = [this](RunCalls::Reply reply) {
    if (reply.given_up) return;
    making_single_call_ = false;
    Outcome& outcome = thread_.outcome();
    outcome.traffic.ran_ns = thread_.launch().age_ns() - outcome.traffic.queued_ns;
    const CallRecord result(reply.records.data() + reply.offsets.front());
    if (result.header.state != CallHeader::Verdict::kOk) {
      outcome.failure = {0,
                         {reinterpret_cast<const char*>(result.bytes), result.header.size},
                         result.header.state == CallHeader::Verdict::kCrashed,
                         result.header.reason};
      return;
    }
    outcome.partials.push_back({.bytes = {result.bytes, result.bytes + result.header.size}});
    thread_.writes().import_from(result);
    thread_.writes().pass_on(0);
  };
  const auto batch =
      std::make_shared<Incoming>(launch.shared_from_this(), launch.kernel(), 1, call.take(), ended);
  batch->never_decline();
  add(batch);
}

bool ServedCalls::start_some() {
  int turn = 0;
  for (; turn < kCallsPerTurn && !thread_.launch().is_over(); ++turn) {
    const std::optional<CallQueue::QueuedCall> call = unstarted_.take();
    if (!call) break;
    if (call->batch->is_full()) {
      call->batch->decline(call->position);
      end(*call->batch, call->position);
      continue;
    }
    thread_.fibers().start(
        {.kind = FiberState::Kind::kCall, .position = call->position, .batch = call->batch});
  }
  return turn > 0;
}

void ServedCalls::run(Incoming& batch, std::uint32_t position) {
  double& queued_ns = thread_.outcome().traffic.queued_ns;
  if (making_single_call_ && queued_ns == 0) queued_ns = thread_.launch().age_ns();
  const CallRecord call = batch.call(position);
  const workspace::BlockKey key{call.header.slot, call.header.block};
  thread_.writes().import_from(call);
  if (call.header.copies != 0)
    thread_.reads().copy_when_read(*thread_.launch().blocks().view(key.first), key.second);
  thread_.meter().begin_call(site_of(batch));
  thread_.ambient().begin();
  if (!thread_.windows().try_call(batch.kernel(), key, call.bytes)) batch.kernel().call(call.bytes);
  if (MathError::is_one(errno)) batch.results().note_math_error(errno);
  thread_.ambient().end();
  thread_.meter().end_call();
  thread_.writes().export_to(batch.results());
}

void ServedCalls::end(Incoming& batch, std::uint32_t position) {
  if (!batch.end(position)) return;
  const std::shared_ptr<Incoming> ended = std::move(batches_.extract(&batch).mapped());
  const Leftover left = find_leftover(&thread_.ambient());
  // The thread may have rested already. An open piece may yet remove its file, and is asked later.
  if (batches_.empty() && !thread_.launch().is_serial() && !thread_.cursor().has_open_pieces() &&
      left == Leftover::kFile) [[unlikely]]
    return thread_.launch().ask_for_serial(ambient::kSharesFile);  // The batch tells its sender.
  RunCalls::Effects effects = thread_.calls().effects();
  effects.raised_flags |= thread_.ambient().flags_to_report();
  effects.has_leftover |= left != Leftover::kNone;
  ended->reply(site_of(*ended), effects);
}

}  // namespace tarn::worker
