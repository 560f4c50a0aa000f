#include "caller/library/steps.hpp"

#include "base/os/signals.hpp"
#include "caller/library/runtime.hpp"
#include "tarn/step.hpp"

namespace tarn {
namespace library {
namespace {

using blocks::NameUse;

// A chain holds on to its snapshot, and lists all its commits in each later one.
constexpr std::uint32_t kLongestChain = 64;

struct Begun {
  std::shared_ptr<loops::Chain> chain;  // Null if there is nothing to save.
  std::shared_ptr<loops::Step> step;
};

// These have no destructors, as steps may still run after those of a thread's objects.
thread_local loops::OpenStep* current_step = nullptr;
thread_local const Begun* current_begun = nullptr;
thread_local bool has_thread_ended = false;

struct ThreadState {
  std::weak_ptr<loops::Chain> chain;  // That the next step may join. Its saves keep it alive.

  // A closure that calls exit() never returns, and what runs afterwards is no part of its step.
  ~ThreadState() {
    has_thread_ended = true;
    if (std::exchange(current_step, nullptr) == nullptr) return;
    if (!is_forked_child() && !os::is_in_signal_handler())
      current_begun->chain->abandon(*current_begun->step);
  }
};
thread_local ThreadState this_thread;

Begun begin_step(loops::Program& program, const StepOptions& options, const loops::Step& step) {
  std::shared_ptr<loops::Chain> chain = has_thread_ended ? nullptr : this_thread.chain.lock();
  if (chain && options.locked.empty() && may_overlap()) {
    if (const auto follower = chain->begin(step); follower.ok()) return {chain, *follower};
  }
  chain = nullptr;
  finish_saves();
  std::set<ArrayId> locked;
  for (const detail::Slot slot : options.locked) locked.insert(array_in(program, slot)->spec.id);
  chain = std::make_shared<loops::Chain>(program, loops::Reach{}, std::move(locked));
  return {chain, checked(kStep, chain->begin(step))};
}

// A job that is run again would go on as if the new array held the step's results.
Status check_not_replaced(loops::Program& program, ArrayId written, const std::string& name) {
  if (name.empty()) return {};
  const Result<catalog::ArrayInfo> now = program.connection->ask<catalog::ArrayInfo>(
      [&](store::Client& store, auto done) { store.open(name, std::move(done)); });
  if (now.code() == Code::kNotFound || (now.ok() && now->id == written)) return {};
  if (!now.ok()) return now.status();
  return fault(Code::kInvalid,
               "it was saved before, but the \"{0}\" that it wrote has since been renamed, and "
               "another array is now \"{0}\". So it can neither be skipped nor run again, and has "
               "written nothing. Give it a new name",
               name);
}

NameUse use_of(loops::Program& program, const std::string& name) {
  const std::string what = fmt::format("the step named \"{}\"", name);
  const auto [use, wrote] = checked(
      what, program.connection->ask<blocks::NameRecord>([&](store::Client& store, auto done) {
        store.use_of_name(name, std::move(done));
      }));
  if (use == NameUse::kPartlyLapsed)
    raise(what, fault(Code::kInvalid,
                      "it was saved before, and some of the arrays that it wrote have since been "
                      "removed, but not all. So it can neither be skipped nor run again, and has "
                      "written nothing. Remove the others too, or give it a new name"));
  if (use == NameUse::kApplied) {
    for (const auto& [array, then] : wrote) check(what, check_not_replaced(program, array, then));
  }
  return use;
}

Begun run_closure(loops::Program& program, const StepOptions& options, bool overlapped,
                  const std::function<void()>& closure) {
  const NameUse use = options.name.empty() ? NameUse::kFree : use_of(program, options.name);
  if (use == NameUse::kApplied) return {};

  Begun begun = begin_step(
      program, options,
      {.name = options.name, .overlapped = overlapped, .name_has_lapsed = use == NameUse::kLapsed});
  loops::OpenStep open(*begun.chain, *begun.step);
  const auto give_up = [&] {
    current_step = nullptr;
    return begun.chain->abandon(*begun.step);
  };
  current_step = &open;
  current_begun = &begun;
  try {
    closure();
    check(kStep, open.flush());
  } catch (const Error&) {
    // The earlier step's own error says more, such as that its outcome is unknown.
    if (give_up()) finish_saves();
    throw;
  } catch (...) {
    give_up();
    throw;
  }
  current_step = nullptr;
  return begun;
}

void run_within(loops::OpenStep& outer, const std::function<void()>& closure) {
  loops::OpenStep::Mark mark = checked(kStep, outer.mark());
  try {
    closure();
  } catch (...) {
    outer.roll_back(std::move(mark));
    throw;
  }
}

}  // namespace

loops::OpenStep* open_step() { return current_step; }

void finish_saves_unless_in_step() {
  if (open_step() == nullptr) finish_saves();
}

void in_step(std::string_view what, const loops::Reach& reach,
             absl::FunctionRef<Status(loops::OpenStep&)> work,
             const std::function<void()>& after_conflict) {
  if (open_step() != nullptr) return check(what, work(*open_step()));
  finish_saves();
  loops::Chain chain(program(what), reach);
  Status status;
  do {
    const std::shared_ptr<loops::Step> step = checked(what, chain.begin({.rerunnable = true}));
    loops::OpenStep open(chain, *step);
    status = work(open);
    if (status.ok()) {
      status = chain.save(*step);
    } else {
      chain.abandon(*step);
    }
    if (status.code == Code::kConflict && after_conflict) after_conflict();
  } while (status.code == Code::kConflict);
  check(what, status);
}

}  // namespace library

bool step(const StepOptions& options, const std::function<void()>& closure) {
  loops::Program& program = library::program("tarn::step");
  if (loops::OpenStep* outer = library::open_step()) {
    if (!options.locked.empty() || !options.name.empty())
      throw Error(
          "a step inside a step can't be exclusive or named. Give the options to the outer one");
    library::run_within(*outer, closure);
    return true;
  }
  const library::Begun ran = library::run_closure(program, options, false, closure);
  library::finish_saves();
  return ran.chain && library::was_saved(ran.chain->save(*ran.step));
}

Saving step_async(const StepOptions& options, const std::function<void()>& closure) {
  loops::Program& program = library::program("tarn::step_async");
  if (library::open_step() != nullptr) throw Error("tarn::step_async can't be used inside a step");
  library::Begun ran = library::run_closure(program, options, true, closure);
  if (!ran.chain) return library::skipped_save();
  const bool may_grow = options.locked.empty() && ran.step->number + 1 < library::kLongestChain;
  if (!library::has_thread_ended) library::this_thread.chain = may_grow ? ran.chain : nullptr;
  return library::start_save([ran = std::move(ran)] { return ran.chain->save(*ran.step); });
}

}  // namespace tarn
