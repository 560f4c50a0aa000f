// Takes in the calls and parcels that other workers ship here.
#include "worker/execute/thread_scheduler.hpp"
#include "worker/service/service.hpp"

namespace tarn::worker {
namespace {

// The transport's callbacks must be called, and dropped, on the loop's thread.
template <class Reply>
std::function<void(Reply)> from_any_thread(Scheduler& loop, Done<Reply> done) {
  return [&loop, done = std::move(done)](Reply reply) mutable {
    loop.post(
        [done = std::move(done), reply = std::move(reply)]() mutable { done(std::move(reply)); });
  };
}

void run_calls(Executor& executor, const std::shared_ptr<Launch>& launch, RunCalls calls,
               Done<RunCalls::Reply> done) {
  const Result<const detail::Kernel*> kernel = kernel_at(calls.kernel);
  if (!kernel.ok()) return done(kernel.status());
  launch->note_caller(calls.caller);
  const auto reply = [launch, known = calls.known,
                      done = std::move(done)](Result<RunCalls::Reply> answer) {
    launch->read_log().tell(known, *answer);
    answer->output = diagnostics::take_output();
    done(std::move(answer));
  };
  auto batch =
      std::make_shared<Incoming>(launch, **kernel, calls.count, std::move(calls.records),
                                 from_any_thread<RunCalls::Reply>(launch->host().loop, reply));
  executor.post(launch, [batch = std::move(batch)](ThreadScheduler& thread) {
    thread.served_calls().add(batch);
  });
}

}  // namespace

void serve_shipped_work(Service& service) {
  service.serve_in_launch<RunCalls>([&service, next = std::make_shared<std::size_t>()](
                                        const auto& launch, RunCalls calls, auto done) {
    Executor& executor = *service.executors()[(*next)++ % std::max(launch->threads(), 1U)];
    run_calls(executor, launch, std::move(calls), std::move(done));
  });
  service.serve_in_launch<SendBundle>(
      [](const auto& launch, const SendBundle& request, Done<> done) {
        launch->loop_side().courier.accept(request, std::move(done));
      });
}

}  // namespace tarn::worker
