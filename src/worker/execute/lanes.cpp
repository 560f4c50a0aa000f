#include "worker/execute/lanes.hpp"

#include <algorithm>

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kLaneBatchCalls = 64;  // The lanes of the widest pack.

}  // namespace

std::byte* Lanes::space(const detail::LaneKernel& kernel) {
  thread_.fibers().check_may_wait();
  const auto found = std::ranges::find(batches_, &kernel, &LaneBatch::kernel);
  if (found != batches_.end()) {
    joining_ = &*found;
  } else {
    const InRuntime in_runtime;
    joining_ = &batches_.emplace_back(
        LaneBatch{&kernel, std::vector<std::byte>(kLaneBatchCalls * kernel.argument_size)});
  }
  return joining_->arguments.data() + joining_->fibers.count() * kernel.argument_size;
}

const std::byte* Lanes::join() {
  LaneBatch& batch = *joining_;
  const detail::LaneKernel& kernel = *batch.kernel;
  // A loop that was cut short must find out just which call doesn't end.
  if (has_given_up_ || thread_.launch().is_serial() ||
      thread_.launch().message().job.known_failure || !thread_.fibers().may_suspend())
    return call_alone(kernel, batch.arguments.data() + batch.fibers.count() * kernel.argument_size);
  thread_.ambient().note_move();
  batch.highest_iteration = std::max(batch.highest_iteration, thread_.fibers().iteration());
  if (batch.fibers.count() + 1 == kLaneBatchCalls) full_ = &batch;
  const auto* answer = static_cast<const std::byte*>(thread_.fibers().suspend(batch.fibers));
  thread_.meter().note_shared_work(batch.ns_per_call);
  // A call that is not made is answered with its arguments.
  const bool is_made = thread_.replies().request_answered().empty();
  return is_made ? answer : call_alone(kernel, answer);
}

const std::byte* Lanes::call_alone(const detail::LaneKernel& kernel, const std::byte* arguments) {
  {
    const InRuntime in_runtime;
    std::memcpy(lone_.space(kernel), arguments, kernel.argument_size);
  }
  return lone_.run();
}

bool Lanes::run_all() {
  bool ran = false;
  for (LaneBatch& batch : batches_) {
    if (batch.fibers.count() == 0) continue;
    run(batch);
    ran = true;
  }
  return ran;
}

void Lanes::run(LaneBatch& batch) {
  const MutableBuffer results(batch.fibers.count() * batch.kernel->result_size);
  computing_ = &batch;
  results_ = results.data();
  if (!has_given_up_) thread_.fibers().start({.kind = FiberState::Kind::kLanes});
  batch.highest_iteration = 0;
  Answers answers{.values = results.freeze(), .stride = batch.kernel->result_size};
  if (has_given_up_) {
    const Buffer arguments = Buffer::copy_of(batch.arguments);
    answers = {.values = arguments, .stride = batch.kernel->argument_size, .request = arguments};
  }
  thread_.replies().wake(std::move(batch.fibers), std::move(answers));
}

void Lanes::compute_batch() {
  LaneBatch& batch = *computing_;
  const std::size_t count = batch.fibers.count();
  const Scheduler& clock = thread_.launch().host().loop;
  const Time start = clock.now();
  batch.kernel->run[detail::vector_level()](
      {batch.arguments.data(), results_, static_cast<int>(count)});
  if (count == kLaneBatchCalls)
    batch.ns_per_call = static_cast<float>((clock.now() - start).count()) / kLaneBatchCalls;
}

}  // namespace tarn::worker
