#include "caller/loops/serial_verdict.hpp"

#include <pthread.h>

#include "process_state/globals/address_space.hpp"
#include "worker/execute/fiber.hpp"
#include "worker/segments.hpp"

namespace tarn::loops {
namespace {

bool has_larger_stack_than_bodies() {
  pthread_attr_t attributes;
  if (pthread_getattr_np(pthread_self(), &attributes) != 0) return true;
  std::size_t bytes = 0;
  pthread_attr_getstacksize(&attributes, &bytes);
  pthread_attr_destroy(&attributes);
  return bytes > worker::kBodyStackBytes;
}

bool might_pass_in_program(const worker::Failure& failure) {
  return failure.is_overrun || (failure.has_overflowed && has_larger_stack_than_bodies()) ||
         (failure.bad_address != 0 &&
          find_range(globals::mappings(), failure.bad_address) != nullptr);
}

bool is_caused_by_bodies(const Status& status) {
  return status.code == Code::kNeedsSerial || status.code == Code::kBodyFailed ||
         status.code == Code::kLimit || status.code == Code::kCannotSpill ||
         status.reason == Reason::kOwnFailure;
}

}  // namespace

SerialVerdict judge_serial_run(const worker::Outcome& outcome, SerialWay way) {
  using enum SerialVerdict;
  if (!outcome.status.ok()) return is_caused_by_bodies(outcome.status) ? kNeedsNextWay : kOpen;
  const auto& [out, err] = outcome.output;
  // A segment may have started from the wrong state, so only a whole run's failure is the body's.
  if (way == SerialWay::kInSegments) {
    const bool is_serial =
        !outcome.failure && outcome.output.empty() && worker::segments::join_up(outcome.segments);
    return is_serial ? kStands : kNeedsNextWay;
  }
  if (outcome.failure) {
    if (outcome.failure->reason == Reason::kUsedCallersMemory) return kOpen;
    return might_pass_in_program(*outcome.failure) ? kNeedsNextWay : kStands;
  }
  // Nothing shows how two streams were interleaved.
  const bool has_all_output =
      out.dropped + err.dropped == 0 && (out.text.empty() || err.text.empty());
  return has_all_output ? kStands : kNeedsNextWay;
}

}  // namespace tarn::loops
