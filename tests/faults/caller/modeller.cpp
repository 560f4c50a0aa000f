#include "faults/caller/modeller.hpp"

#include <fmt/format.h>

#include <future>

#include "faults/caller/operations.hpp"

namespace tarn::faults {
namespace {

constexpr Index kRecentModels = 3;

const Stage& draw_stage(Actor& actor) {
  const Index kind = actor.below(5);
  const auto choices = kind < 2 ? dense_stages() : kind < 4 ? scattered_stages() : line_stages();
  return choices[actor.below(std::ssize(choices))];
}

std::vector<std::uint32_t> find_models(Actor& actor) {
  std::vector<std::uint32_t> numbers;
  actor.insist("open", [&](Accesses&) { numbers = list_models(); });
  return numbers;
}

}  // namespace

Modeller::Modeller(Actor& actor, std::uint32_t number, Index scale, bool steps_in_time)
    : steps_in_time_(steps_in_time),
      cell_(kFirstModel + number),
      model_(create_model(actor, number, scale)) {
  read_back(actor, false);
}

void Modeller::advance(Actor& actor) {
  constexpr std::array kWays{&Modeller::run_stage,      &Modeller::run_stage,
                             &Modeller::run_stage,      &Modeller::run_step,
                             &Modeller::run_chain,      &Modeller::run_doomed_step,
                             &Modeller::run_doomed_step};
  const bool saved = (this->*kWays.at(actor.below(kWays.size())))(actor);
  if (!saved || actor.below(2) == 0) read_back(actor, saved);
}

// A model of zeros is first filled, or else most stages would leave it as it is.
Attempt Modeller::plan(Actor& actor, const std::string& kind, Index stages,
                       std::vector<Task>& tasks) {
  for (unchecked_ += " " + kind + ":"; std::ssize(tasks) < stages;) {
    const Stage& stage = digest_ == 0 && tasks.empty()           ? dense_stages().front()
                         : steps_in_time_ && actor.below(4) != 0 ? stepping_stages().front()
                                                                 : draw_stage(actor);
    const Value salt = actor.unique();
    tasks.push_back({&stage, salt, stage.expect(mirror_, salt)});
    unchecked_ += fmt::format(" {} ({:x}),", stage.name, salt);
  }
  Attempt attempt =
      actor.plan("model " + (kind.empty() ? tasks[0].stage->name : kind), note_change());
  attempt.context = unchecked_;
  return attempt;
}

Accesses Modeller::note_change() {
  const Value before = std::exchange(digest_, digest_of(mirror_));
  Accesses accesses{history::read(cell_, before)};
  if (digest_ != before) accesses.push_back(history::write(cell_, digest_));
  return accesses;
}

Accesses Modeller::run(Attempt& attempt, const std::vector<Task>& tasks,
                       bool is_in_deferred_step) const {
  for (const auto& [stage, salt, answer] : tasks) {
    Value given = 0;
    const auto call = [&, run = stage->run, salt = salt] { given = run(model_, salt); };
    is_in_deferred_step && stage->catches_error ? step(call) : call();
    if (given == answer) continue;
    attempt.wrong =
        fmt::format("the stage \"{}\" ({:x}) gave {} and not {}", stage->name, salt, given, answer);
  }
  return attempt.operation.accesses;
}

bool Modeller::run_stage(Actor& actor) {
  std::vector<Task> tasks;
  Attempt attempt = plan(actor, "", 1, tasks);
  return actor.perform(attempt, [&] { run(attempt, tasks, false); });
}

bool Modeller::run_step(Actor& actor) {
  std::vector<Task> tasks;
  Attempt attempt = plan(actor, "step", 2 + actor.below(4), tasks);
  if (actor.below(2) == 0) attempt.call = name_for(attempt);
  const StepOptions locks = actor.below(3) == 0 ? exclusive(model_.field) : StepOptions{};
  return perform_step(
      actor, attempt, locks, [&] { return run(attempt, tasks, is_deferred(attempt)); }, false);
}

bool Modeller::run_chain(Actor& actor) {
  std::vector<std::vector<Task>> steps(2 + actor.below(4));
  std::vector<Attempt> attempts;
  attempts.reserve(steps.size());
  for (auto& tasks : steps) attempts.push_back(plan(actor, "chain", 1 + actor.below(3), tasks));
  return perform_chain(
      actor, attempts,
      [&](std::size_t k) { return run(attempts[k], steps[k], is_deferred(attempts[k])); }, false);
}

bool Modeller::run_doomed_step(Actor& actor) {
  const Stage* stage = &draw_stage(actor);
  while (!stage->reads_all_over) stage = &draw_stage(actor);
  const Value salt = actor.unique();
  const Place place = place_of(model_.shape, salt, actor.below(model_.shape.calls()));
  Attempt attempt = actor.plan("model doomed step");
  attempt.context = fmt::format(" {} ({:x})", stage->name, salt);
  const auto closure = [&] {
    stage->run(model_, salt);
    model_.profile(0) += 1;
    std::async(std::launch::async, [&] { intrude(actor, place); }).get();
  };
  const auto call = [&] {
    step(closure);
    attempt.wrong =
        fmt::format("a step was saved, though field({}, {}, {}) had changed since it read it",
                    place.level, place.y, place.x);
  };
  actor.perform(attempt, call, true);
  return attempt.conflict;
}

void Modeller::intrude(Actor& actor, const Place& place) {
  const double value = 0x1p-64 * static_cast<double>(actor.unique());
  mirror_.field(place.level, place.y, place.x) = value;
  unchecked_ += " a doomed step,";
  Attempt attempt = actor.plan("model intrusion", note_change());
  if (!actor.perform(attempt, [&] { model_.field(place.level, place.y, place.x) = value; })) {
    throw Error("the write that was to doom this step failed: " + attempt.error);
  }
}

void Modeller::read_back(Actor& actor, bool all_saved) {
  Mirror found;
  actor.insist("model read back", [&](Accesses& reads) {
    found = get_mirror(model_);
    reads.push_back(history::read(cell_, digest_of(found)));
  });
  if (const std::string difference = all_saved ? describe_difference(found, mirror_) : "";
      !difference.empty()) {
    Attempt report = actor.plan("model comparison");
    report.wrong = "a model differs from its mirror:" + difference;
    report.context = unchecked_;
    actor.perform(report, [] {});
  }
  mirror_ = std::move(found);
  digest_ = digest_of(mirror_);
  unchecked_.clear();
}

void Inspector::read_a_recent_model(Actor& actor) {
  const std::vector<std::uint32_t> numbers = find_models(actor);
  if (numbers.empty()) return;
  const Index age = actor.below(std::min(kRecentModels, std::ssize(numbers)));
  read(actor, numbers.rbegin()[age], "model snapshot", actor.below(2) == 0);
}

void Inspector::read_every_model(Actor& actor) {
  for (const std::uint32_t number : find_models(actor)) read(actor, number, "audit", true);
}

void Inspector::read(Actor& actor, std::uint32_t number, const char* label, bool by_get) {
  if (!models_.contains(number)) {
    actor.insist("open", [&](Accesses&) { models_.emplace(number, open_model(number)); });
  }
  const Model& model = models_.at(number);
  actor.insist(label, [&](Accesses& reads) {
    const Value digest = by_get ? digest_of(get_mirror(model)) : reduce_digest(model);
    reads.push_back(history::read(kFirstModel + number, digest));
  });
}

}  // namespace tarn::faults
