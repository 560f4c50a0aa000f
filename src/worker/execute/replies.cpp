#include "worker/execute/replies.hpp"

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

constexpr int kRepliedFibersPerTurn = 256;

}  // namespace

Replies::Replies(ThreadScheduler& thread) : thread_(thread), launch_(thread.launch()) {}

std::function<void(Task)> Replies::poster() const {
  return [executor = &thread_.executor(), launch = launch_.shared_from_this()](Task task) {
    executor->post(launch, [task = std::move(task)](ThreadScheduler&) { task(); });
  };
}

std::uint64_t Replies::await(NodeId node, Awaiting awaiting) {
  const std::size_t bytes = awaiting.bytes + awaiting.reply_bytes;
  awaiting.exchange = thread_.model().sent(node, awaiting.load_ns, bytes);
  bytes_awaited_ += bytes;
  awaiting_.emplace(++tickets_, std::move(awaiting));
  return tickets_;
}

void Replies::answered(std::uint64_t ticket, Load load, Duration taken, Answers answers) {
  Awaiting awaiting = std::move(awaiting_.extract(ticket).mapped());
  bytes_awaited_ -= awaiting.bytes + awaiting.reply_bytes;
  thread_.model().answered(awaiting.exchange, {awaiting.bytes + answers.values.size(),
                                               static_cast<double>(taken.count()) - load.held_ns,
                                               load.backlog_ns, load.callers});
  ++answers_;
  wake(std::move(awaiting.fibers), std::move(answers));
}

bool Replies::resume_ready() {
  if (ready_.empty()) return false;
  Ready& ready = ready_.front();
  const Answers& answers = ready.answers;
  for (int turn = 0; turn < kRepliedFibersPerTurn && ready.fibers.count() > 0 && !launch_.is_over();
       ++turn, ++ready.next) {
    const std::size_t offset =
        answers.offsets.empty() ? ready.next * answers.stride : answers.offsets[ready.next];
    thread_.fibers().resume(ready.fibers, answers.values.data() + offset);
  }
  if (ready.fibers.count() == 0) ready_.pop_front();
  return true;
}

}  // namespace tarn::worker
