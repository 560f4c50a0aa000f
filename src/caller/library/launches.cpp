#include "caller/library/launches.hpp"

#include "caller/library/local_loop.hpp"
#include "caller/library/progress_line.hpp"
#include "caller/library/report.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "worker/ambient/exception_flags.hpp"
#include "worker/diagnostics/backtrace.hpp"
#include "worker/globals/globals.hpp"
#include "worker/mathematics.hpp"
#include "worker/partials.hpp"

namespace tarn::library {
namespace {

// Which libraries' thread_local variables travel is settled with the globals, so they come after.
void set_globals(worker::Job& job, Buffer globals) {
  job.globals = std::move(globals);
  if (!job.globals.empty()) job.ambient.thread.thread_locals = ambient::capture_thread_locals();
}

// Workers are first trusted to have made the program's large constant tables themselves, and bodies
// to find the statics that they use initialised and to need no system library's state. A rehearsal
// that was asked for gives kInitialises.
Result<worker::Outcome> run_with_statics(loops::OpenStep& step, loops::Operation& operation) {
  worker::Job& job = operation.job;
  const bool only_rehearses = job.rehearsal;
  while (true) {
    Result<worker::Outcome> result = step.run(operation);
    if (result.code() == Code::kOtherTables) {
      std::optional<Buffer> more = globals::capture_more_than(job.globals);
      if (!more) return result;
      set_globals(job, std::move(*more));
    } else if (result.code() == Code::kNeedsLibraries) {
      Result<Buffer> more = globals::capture_with(result.status().message, job.globals);
      if (!more.ok()) return more.status();
      set_globals(job, std::move(*more));
    } else if (result.code() == Code::kInitialises && operation.can_be_serial()) {
      job.rehearsal = true;
    } else if (job.rehearsal && result.ok() && result->failure && !result->statics.empty()) {
      // Another thread's rehearsal may have come first, and then the next try finds its values.
      static_cast<void>(globals::take_back(result->statics));
      if (only_rehearses) return Status{Code::kInitialises};
      set_globals(job, capture_globals());
      job.rehearsal = false;
    } else if (result.ok() && result->failure) {
      std::optional<Buffer> more = globals::capture_more_after(result->failure->cause, job.globals);
      if (!more) return result;
      set_globals(job, std::move(*more));
    } else {
      return result;
    }
  }
}

}  // namespace

std::vector<worker::Partial> run(const std::string& what, loops::Program& program,
                                 const loops::Reach& reach, loops::Operation operation,
                                 const layout::Layout* iterations, const Sequel& sequel) {
  if (operation.job.packed.size() > worker::kMaxPackedBytes) {
    raise(what,
          fault(Code::kLimit,
                "its arguments take {} bytes, and the limit is {} MiB. Keep large data in an array",
                operation.job.packed.size(), worker::kMaxPackedBytes >> 20));
  }
  operation.what = what;
  const Time start = program.connection->loop().now();
  program.workers.set_activity(describe_activity(what));
  const std::shared_ptr<void> at_end(
      nullptr, [&](void*) { program.workers.set_activity(describe_activity("")); });
  const ProgressLine progress(program, what);
  worker::Outcome outcome;
  in_step(what, runs_bodies_itself() ? loops::Reach{} : reach, [&](loops::OpenStep& step) {
    Result<worker::Outcome> result = runs_bodies_itself() ? LocalLoop::run(program, step, operation)
                                                          : run_with_statics(step, operation);
    if (result.code() == Code::kInitialises) throw NeedsRehearsal{};
    if (!result.ok()) return result.status();
    outcome = std::move(*result);
    diagnostics::print(outcome.output, what);
    if (!outcome.failure) return sequel ? sequel(step, outcome) : Status{};
    const std::string where =
        iterations == nullptr
            ? ""
            : fmt::format(
                  "at index {}, ",
                  iterations->text_of(detail::Lattice{.count = iterations->spec().extents}.at(
                      outcome.failure->iteration)));
    const std::string backtrace = diagnostics::take_backtrace(outcome.failure->cause);
    return fault(Code::kBodyFailed, "{}{}. It has written nothing{}", where, outcome.failure->cause,
                 backtrace);
  });
  if (!outcome.statics.empty()) {
    if (Status status = globals::take_back(outcome.statics); !status.ok()) raise(what, status);
  }
  note_loop(what, program.connection->loop().now() - start, outcome);
  if (!operation.job.globals.empty())
    outcome.thread ? outcome.thread->install() : ambient::note_parallel_loop();
  return std::move(outcome.partials);
}

bool rehearse(const std::string& what, loops::Program& program, loops::Operation operation,
              const layout::Layout& iterations) {
  operation.job.rehearsal = true;
  try {
    run(what, program, {}, std::move(operation), &iterations);
    return false;
  } catch (const NeedsRehearsal&) {
    return true;
  }
}

loops::Operation loop_over(const catalog::LayoutSpec& layout, const detail::Kernel& kernel,
                           std::vector<std::byte> packed) {
  loops::Operation operation{loops::Operation::Loop{layout}, job_for(kernel, std::move(packed))};
  // This comes before the save, because the user's operator may throw.
  if (kernel.merge != nullptr)
    operation.conclude = [&kernel, state = operation.job.packed](worker::Outcome& outcome) {
      worker::merge_partials(kernel, state, worker::Merge::kToOne, outcome);
    };
  return operation;
}

worker::Job job_for(const detail::Kernel& kernel, std::vector<std::byte> packed) {
  ambient::Settings settings = capture_settings();
  worker::Job job{worker::address_of(kernel),
                  Buffer::adopt(std::move(packed)),
                  {},
                  worker::mathematics_fingerprint(),
                  std::move(settings)};
  set_globals(job, capture_globals());
  return job;
}

}  // namespace tarn::library
