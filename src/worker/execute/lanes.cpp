#include "worker/execute/lanes.hpp"

#include <algorithm>

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kBatchCalls = 64;  // The lanes of the widest pack.

}  // namespace

std::byte* Lanes::space(const detail::LaneKernel& kernel) {
  thread_.fibers().check_may_wait();
  const auto found = std::ranges::find(batches_, &kernel, &Batch::kernel);
  joining_ = found != batches_.end()
                 ? &*found
                 : &batches_.emplace_back(
                       Batch{&kernel, std::vector<std::byte>(kBatchCalls * kernel.argument_size)});
  return joining_->arguments.data() + joining_->fibers.count() * kernel.argument_size;
}

const std::byte* Lanes::join() {
  Batch& batch = *joining_;
  if (thread_.launch().is_serial() || !thread_.fibers().may_suspend())
    return (result_in_place_ = compute(batch, batch.fibers.count(), 1)).data();
  thread_.ambient().note_move();
  if (batch.fibers.count() + 1 == kBatchCalls) full_ = &batch;
  const void* result = thread_.fibers().suspend(batch.fibers);
  thread_.meter().note_shared_work(batch.ns_per_call);
  return static_cast<const std::byte*>(result);
}

bool Lanes::run_all() {
  bool ran = false;
  for (Batch& batch : batches_) {
    if (batch.fibers.count() == 0) continue;
    run(batch);
    ran = true;
  }
  return ran;
}

void Lanes::run(Batch& batch) {
  Buffer results = compute(batch, 0, batch.fibers.count());
  thread_.replies().wake(std::move(batch.fibers),
                         {.values = std::move(results), .stride = batch.kernel->result_size});
}

Buffer Lanes::compute(Batch& batch, std::size_t first, std::size_t count) {
  const MutableBuffer results(count * batch.kernel->result_size);
  const Scheduler& clock = thread_.launch().host().loop;
  const Time start = clock.now();
  batch.kernel->run[detail::vector_level()](
      {batch.arguments.data() + first * batch.kernel->argument_size, results.data(),
       static_cast<int>(count)});
  if (count == kBatchCalls)
    batch.ns_per_call = static_cast<float>((clock.now() - start).count()) / kBatchCalls;
  return results.freeze();
}

}  // namespace tarn::worker
