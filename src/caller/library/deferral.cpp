#include "caller/library/deferral.hpp"

#include "caller/library/crew.hpp"
#include "caller/library/launches.hpp"
#include "caller/library/report.hpp"
#include "caller/library/steps.hpp"
#include "process_state/ambient/exception_flags.hpp"
#include "process_state/globals/globals.hpp"
#include "process_state/globals/stand_for.hpp"

namespace tarn::library {
namespace {

constexpr std::size_t kMostWaitingBytes = std::size_t{64} << 20;
// Each takes an equal part of the workers' memory.
constexpr std::size_t kLongestConvoy = 8;

constinit thread_local const Deferral::Entry* running_entry = nullptr;

// While it lives, the thread runs an entry, and rounds as it did at that one's call.
class AsAtCall {
 public:
  explicit AsAtCall(const Deferral::Entry& entry) {
    running_entry = &entry;
    fegetmode(&present_);
    fesetmode(&entry.modes);
  }
  AsAtCall(const AsAtCall&) = delete;
  ~AsAtCall() {
    fesetmode(&present_);
    running_entry = nullptr;
  }

 private:
  femode_t present_{};
};

bool can_stand_for(const EarlierState& later, const EarlierState& earlier) {
  return later.settings.process == earlier.settings.process &&
         globals::can_stand_for(later.statics, earlier.statics, earlier.free_places);
}

void keep_outcome(loops::Operation& member, worker::Outcome& kept) {
  member.conclude = [&kept, own_part = member.conclude](worker::Outcome& outcome) {
    if (own_part) own_part(outcome);
    kept = outcome;
  };
}

}  // namespace

// A closure that calls exit() leaves its deferral behind.
Deferral* Deferral::open() {
  return own != nullptr && running_entry == nullptr && open_step() == &own->step_ ? own : nullptr;
}

const Deferral::Entry* Deferral::running() {
  return running_entry != nullptr && own != nullptr && !own->entries_.empty() &&
                 running_entry == &own->entries_.front() && !own->program_.serial_kernels.has_all()
             ? running_entry
             : nullptr;
}

void Deferral::pass_on(const globals::PendingWrites& statics) {
  for (Entry& entry : own->entries_)
    if (entry.state) entry.state->statics = statics.over(entry.state->statics);
}

void Deferral::note(const worker::Outcome& outcome) {
  if (running_entry->loop)
    own->program_.past_uses.note(running_entry->key, loops::Uses::in(outcome));
}

void Deferral::add_loop(Entry entry, bool at_once) {
  const Crew::StepLock turn;
  if (failure_) return;
  at_once |= program_.serial_kernels.has_all();
  const int error_number = errno;
  if (entry.loop) entry.key = loops::PastUses::key_of(*entry.loop, program_.arrays);
  if (!at_once || !entries_.empty()) {
    errno = error_number;
    entry.state = EarlierState::capture();
    // What a new body turns out to need must be captured before the program can change it.
    at_once |= globals::has_left_some_out() && !program_.past_uses.has_run(*entry.kernel);
    entry.state->is_present = at_once;
    share_statics(entry);
    entry.bytes += std::span(entry.state->free_places).size_bytes();
  }
  errno = error_number;
  add(std::move(entry));
  if (at_once) run_all();
}

void Deferral::share_statics(Entry& entry) const {
  const auto latest = std::find_if(entries_.rbegin(), entries_.rend(),
                                   [](const Entry& earlier) { return earlier.state.has_value(); });
  if (latest != entries_.rend() && latest->state->statics == entry.state->statics) {
    entry.state->statics = latest->state->statics;
  } else {
    entry.bytes += entry.state->statics.size();
  }
}

void Deferral::add_write(std::function<void()> write, std::size_t bytes) {
  const Crew::StepLock turn;
  if (!failure_) add({.run = std::move(write), .bytes = bytes});
}

void Deferral::add(Entry entry) {
  fegetmode(&entry.modes);
  bytes_ += sizeof entry + entry.bytes;
  entries_.push_back(std::move(entry));
  if (bytes_ > kMostWaitingBytes) run_all();
}

// A body's versions inline all that they can see, and this batch of files has some.
[[gnu::noinline]] void Deferral::run_all() {
  const Crew::StepLock turn;
  error_number_ = errno;
  try {
    while (!entries_.empty()) {
      loops::Operation convoy = next_convoy();
      const std::size_t count = std::get<loops::Operation::Convoy>(convoy.kind).loops.size();
      if (count > 1 && run_together(std::move(convoy))) continue;
      for (std::size_t k = 0; k < std::max<std::size_t>(count, 1); ++k) run_alone();
    }
  } catch (...) {
    failure_ = std::current_exception();
    entries_.clear();
  }
  bytes_ = 0;
  errno = error_number_;
}

void Deferral::make_room() {
  const Crew::StepLock turn;
  if (bytes_ + sizeof(Entry) > kMostWaitingBytes) run_all();
}

void Deferral::wait() {
  const Crew::StepLock turn;
  run_all();
  if (failure_) std::rethrow_exception(failure_);
}

void Deferral::note_end() {
  if (!entries_.empty()) entries_.back().ends_step = true;
}

void Deferral::run_alone() {
  Entry& entry = entries_.front();
  {
    const AsAtCall as_at_call(entry);
    errno = error_number_;
    if (entry.loop) {
      entry.loop->job.ambient.thread.error_number = error_number_;
      std::vector<worker::Partial> partials = run(entry.loop->what, program_, {}, {*entry.loop});
      error_number_ = errno;
      if (entry.take) entry.take(std::move(partials));
    } else {
      entry.run();
      if (entry.kernel) error_number_ = errno;
    }
  }
  if (entry.kernel) program_.past_uses.note_run(*entry.kernel);
  entries_.pop_front();
}

// Of as many of the first entries as seem not to depend on one another.
loops::Operation Deferral::next_convoy() {
  loops::Operation convoy{.kind = loops::Operation::Convoy{}, .is_deferred = true};
  if (entries_.size() == 1 || !entries_.front().loop) return convoy;
  auto& members = std::get<loops::Operation::Convoy>(convoy.kind).loops;
  const loops::Arrays::Census arrays = program_.arrays.census();
  loops::Uses earlier;
  for (const Entry& entry : entries_) {
    if (members.size() == kLongestConvoy || !entry.loop || !entry.state ||
        entry.loop->job.packed.size() > worker::kMaxPackedBytes ||
        program_.serial_kernels.has(*entry.kernel))
      break;
    const loops::Uses uses = program_.past_uses.guess(entry.key, *entry.loop, arrays);
    const auto is_served = [&](const Entry& member) {
      return can_stand_for(*entry.state, *member.state);
    };
    if (!uses.may_follow(earlier) ||
        !std::all_of(entries_.begin(), entries_.begin() + std::ssize(members), is_served))
      break;
    earlier.add(uses);
    loops::Operation& member = members.emplace_back(*entry.loop);
    member.job.ambient = entry.state->settings;
    auto& loop = std::get<loops::Operation::Loop>(member.kind);
    loop.scanned = scanned_by(loop, uses, arrays);
    convoy.what += (convoy.what.empty() ? "" : ", ") + member.what;
  }
  if (members.empty()) return convoy;
  const EarlierState& latest = *entries_[members.size() - 1].state;
  convoy.job.globals = latest.statics;
  convoy.job.ambient.process = latest.settings.process;
  convoy.job.watched_after = -1;
  convoy.ends_step = entries_[members.size() - 1].ends_step;
  return convoy;
}

// False if they are to run one by one, which shows whose failure it was, if anybody's.
bool Deferral::run_together(loops::Operation convoy) {
  auto& members = std::get<loops::Operation::Convoy>(convoy.kind).loops;
  std::vector<worker::Outcome> outcomes(members.size());
  for (std::size_t k = 0; k < members.size(); ++k) keep_outcome(members[k], outcomes[k]);
  const std::string what = convoy.what;
  blocks::BlockSets dependencies = step_.dependencies();
  const std::uint64_t setbacks_before = loops::setbacks_so_far();
  const Time start = program_.connection->loop().now();
  const Result<worker::Outcome> result = [&] {
    const ShownLoop shown(program_, what);
    return step_.run(std::move(convoy));
  }();
  if (result.code() == Code::kNoMajority) raise(entries_.front().loop->what, result.status());
  if (!result.ok() || result->failure) {
    step_.restore_dependencies(std::move(dependencies));
    const bool would_recur =
        result.ok() ? result->failure->is_overrun : result.code() == Code::kLimit;
    for (std::size_t k = 0; would_recur && k < outcomes.size(); ++k)
      program_.past_uses.note(entries_[k].key, {.runs_alone = true});
    return false;
  }
  const Duration taken = program_.connection->loop().now() - start;
  for (worker::Outcome& outcome : outcomes) {
    const Entry& entry = entries_.front();
    program_.past_uses.note(entry.key, loops::Uses::in(outcome));
    program_.past_uses.note_run(*entry.kernel);
    note_loop(entry.loop->what, taken, outcome, outcomes.size(),
              loops::setbacks_so_far() - setbacks_before);
    if (outcome.math_error.number != 0) error_number_ = outcome.math_error.number;
    outcome.made_time.repeat();
    if (!entry.state->statics.empty()) ambient::note_parallel_loop(outcome.raised_flags);
    if (entry.take) {
      const AsAtCall as_at_call(entry);
      entry.take(std::move(outcome.partials));
    }
    entries_.pop_front();
  }
  return true;
}

void await_deferred() {
  if (Deferral* deferral = Deferral::open()) deferral->wait();
}

}  // namespace tarn::library
