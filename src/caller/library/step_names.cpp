#include "caller/library/step_names.hpp"

#include "caller/library/records.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "caller/loops/own_changes.hpp"
#include "store/client/call_text.hpp"
#include "store/client/cluster.hpp"
#include "tarn/array.hpp"
#include "tarn/jobs.hpp"

namespace tarn {
namespace library {
namespace {

constexpr std::size_t kMostOpenArraysTold = 256;

bool change_job(const char* function, catalog::ChangeJob::Kind kind, const std::string& job) {
  loops::Program& running = program(function);
  if (open_step() != nullptr) throw Error(fmt::format("{} can't be used inside a step", function));
  finish_saves();
  catalog::ChangeJob change{.kind = kind, .subject = job, .terms = {.only_own_changes = true}};
  if (kind == catalog::ChangeJob::Kind::kAccept)
    change.terms.cleared = loops::own_changes().accept(job);
  const auto changed = running.connection->ask(
      [&](store::Client& store, auto done) { store.change_job(change, std::move(done)); });
  if (changed.code() == Code::kNotFound) return false;
  check(fmt::format("{} of \"{}\"", function, job), changed.status());
  return true;
}

}  // namespace

std::optional<catalog::NamedStep> begin_named(loops::Program& program, const std::string& name,
                                              Language language) {
  if (is_made_up(name)) return catalog::NamedStep{name};  // It is an extension's.
  const std::string what = fmt::format("the step named \"{}\"", name);
  catalog::AskStep question{
      .name = name, .reset = loops::own_changes().begin_step_of(catalog::StepName(name).job)};
  if (language == Language::kPython) {
    question.name.insert(0, catalog::kPythonsPrefix);
  } else if (program.arrays.count() <= kMostOpenArraysTold) {
    for (const auto& [slot, array] : program.arrays.census().live)
      if (!array->spec.is_transient()) question.open.insert(array->spec.id);
  }
  check(what, store::check_call_name(name));
  check(what, store::check_call_name(question.name));
  const auto reply = checked(
      what, program.connection->ask<catalog::AskStep::Reply>([&](store::Client& store, auto done) {
        store.cluster().call(question, std::move(done));
      }));
  if (reply.is_saved) return std::nullopt;
  return catalog::NamedStep{std::move(question.name), reply.begun};
}

void note_uses(loops::Program& program, const std::set<ArrayId>& written, const loops::StepLog& log,
               loops::Slot first_slot, catalog::NamedStep& step) {
  for (const ArrayId array : written) {
    const loops::Arrays::Pointer known = program.arrays.find(array);
    if (known && known->spec.is_transient()) continue;
    step.arrays[array] = program.arrays.opened_as(array);
    step.later.opens_first |= known && known->spec.slot < first_slot;
    if (loops::own_changes().is_overwritten(array) || log.has_read_back(array) ||
        (known && loops::renews(log.effects(), *known)))
      step.later.renewed.insert(array);
  }
  step.is_idle = step.arrays.empty();
  if (!step.is_idle) return;
  for (const auto& [array, blocks] : log.effects().read) step.later.read.insert(array);
  for (const auto& [slot, array] : program.arrays.census().live)
    if (!array->spec.is_transient()) step.arrays[array->spec.id] = array->spec.name;
}

}  // namespace library

bool forget_job(const std::string& job) {
  return library::change_job("tarn::forget_job", catalog::ChangeJob::Kind::kForget, job);
}

bool accept_job(const std::string& job) {
  return library::change_job("tarn::accept_job", catalog::ChangeJob::Kind::kAccept, job);
}

bool remove_intermediate(const std::string& name) {
  return library::change_job("tarn::remove_intermediate", catalog::ChangeJob::Kind::kRelease,
                             name) &&
         remove(name);
}

}  // namespace tarn
