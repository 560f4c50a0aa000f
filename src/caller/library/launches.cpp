#include "caller/library/launches.hpp"

#include "caller/library/deferral.hpp"
#include "caller/library/purity.hpp"
#include "caller/library/report.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/library/unfit_builds.hpp"
#include "caller/library/variable_watch.hpp"
#include "tarn/error.hpp"
#include "worker/mathematics.hpp"
#include "worker/partials.hpp"

namespace tarn::library {

ShownLoop::ShownLoop(loops::Program& program, const std::string& what)
    : program_(program), progress_(program, what) {
  program.workers.set_activity(describe_activity(what));
}

ShownLoop::~ShownLoop() { program_.workers.set_activity(describe_activity("")); }

namespace {

std::vector<worker::Partial> try_until_saved(const std::string& what, loops::Program& program,
                                             const loops::Reach& reach,
                                             absl::FunctionRef<Status(LoopTry&)> work) {
  const Time start = program.connection->loop().now();
  const std::uint64_t setbacks_before = loops::setbacks_so_far();
  const ShownLoop shown(program, what);
  std::optional<LoopTry> latest;
  bool takes_turn = false;
  bool needs_program = false;
  const auto try_in = [&](loops::OpenStep& step) -> Status {
    if (Status status = step.flush(); !status.ok()) return status;
    Result<loops::OpenStep::Mark> mark = step.mark();
    if (!mark.ok()) return mark.status();
    latest.emplace(what, program, step);
    if (needs_program) latest->stay_in_program();
    if (takes_turn) latest->take_turn();
    Status status = work(*latest);
    if (status.ok()) status = latest->prepare();
    if (!status.ok()) step.roll_back(std::move(*mark));
    return naming_unfit_build(std::move(status));
  };
  try {
    in_step(what, reach, try_in, [&](recovery::Next next) {
      if (!latest->take_back())
        throw Error(what +
                    " failed: it had to run again, but another thread had changed a variable that "
                    "its body writes. Guard the variable with a mutex. It has written nothing");
      latest.reset();  // The next try waits for locks, whose holder may be waiting for its turn.
      needs_program |= next == recovery::Next::kRunInCaller;
      takes_turn = next == recovery::Next::kRunInTurn;
    });
  } catch (const Error& error) {
    if (!latest) throw;
    if (dynamic_cast<const OutcomeUnknown*>(&error) == nullptr) latest->take_back();
    latest->hand_over();
    throw;
  }
  note_loop(what, program.connection->loop().now() - start, latest->total(), 1,
            loops::setbacks_so_far() - setbacks_before);
  if (Deferral::running() != nullptr) Deferral::note(latest->total());
  latest->hand_over();
  return std::move(latest->total().partials);
}

}  // namespace

std::vector<worker::Partial> run_as_one(const std::string& what, loops::Program& program,
                                        const loops::Reach& reach,
                                        absl::FunctionRef<Status(LoopTry&)> work) {
  await_deferred();
  return VariableWatch::over([&] { return try_until_saved(what, program, reach, work); });
}

std::vector<worker::Partial> run(const std::string& what, loops::Program& program,
                                 const loops::Reach& reach, const Task& task) {
  return run_as_one(what, program, reach, [&](LoopTry& loop) { return loop.run(task); });
}

loops::Operation loop_over(const catalog::LayoutSpec& layout, const detail::Kernel& kernel,
                           std::vector<std::byte> packed) {
  const bool is_repeatable = repeats_itself(kernel, packed);
  loops::Operation operation{loops::Operation::Loop{layout}, job_for(kernel, std::move(packed))};
  operation.repeats_itself = is_repeatable;
  operation.has_result = kernel.merge != nullptr;
  if (kernel.add_answer != nullptr) operation.answering = &kernel;
  // This comes before the save, because the user's operator may throw.
  if (kernel.merge != nullptr)
    operation.conclude = [&kernel, state = operation.job.packed](worker::Outcome& outcome) {
      worker::merge_partials(kernel, state, worker::Merge::kToOne, outcome);
    };
  return operation;
}

worker::Job job_for(const detail::Kernel& kernel, std::vector<std::byte> packed,
                    ambient::Settings settings) {
  return {worker::address_of(kernel),
          Buffer::adopt(std::move(packed)),
          {},
          worker::mathematics_fingerprint(),
          std::move(settings)};
}

}  // namespace tarn::library
