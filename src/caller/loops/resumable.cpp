#include "caller/loops/resumable.hpp"

#include "caller/loops/worker_group.hpp"

namespace tarn::loops {
namespace {

std::atomic<std::uint64_t> resumable_operations = 0;

}  // namespace

Resumable::Resumable(Program& program) : program_(program), tries_(++resumable_operations) {}

Resumable::~Resumable() {
  if (holders_.empty()) return;
  program_.connection->tell_each(
      requests_for(holders_, holders_program_, worker::ForgetSealed{tries_.next().operation}));
}

worker::Outcome Resumable::run(
    WorkerGroup& workers, absl::FunctionRef<worker::Outcome(const placement::LoopTry&)> launch) {
  const Time began = program_.connection->loop().now();
  const std::uint32_t turn = workers.next_launch();
  const std::uint32_t epoch = workers.homes().epoch;
  worker::Outcome outcome = launch(tries_.next());
  if (workers.next_launch() == turn) return outcome;
  const bool is_first = tries_.next().number == 1;
  tries_.note_tried(program_.connection->loop().now() - began >
                    worker::least_sealed(program_.policy));
  if (may_have_work() || !is_first) {
    const Incarnations enrolled = workers.incarnations();
    holders_program_ = enrolled.program;
    for (const auto& [node, start] : enrolled.starts) holders_.insert(node);
  }
  // A stand-in has run the pieces of a worker that may yet come back.
  if (workers.homes().epoch != epoch) tries_.start_afresh();
  return outcome;
}

}  // namespace tarn::loops
