// The callers of the fault test of backups: backup-bank ROLE [JOB].
//
// A job is a series of named steps. Each moves money between two arrays and counts itself in a
// third, so the counts say what all balances must be. A caller ends with code 1 if a promise is
// broken. `transfer` and `churn` run until they are killed, and print a line for each round.
#include <fmt/format.h>

#include <cstdio>
#include <random>
#include <thread>

#include "tarn/tarn.hpp"

namespace {

using tarn::Index;

constexpr Index kAccounts = 1 << 14;
constexpr Index kJobs = 2;
constexpr Index kNoteLength = 4096;

void require(bool holds, std::string_view promise) {
  if (holds) return;
  fmt::print(stderr, "broken: {}\n", promise);
  std::_Exit(1);
}

void say(Index number) {
  fmt::print("{}\n", number);
  std::fflush(stdout);
}

template <class Call>
auto insist(const Call& call) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    try {
      return call();
    } catch (const tarn::Error& error) {
      fmt::print(stderr, "{}\n", error.what());
    }
  }
}

tarn::Domain<1> in_blocks(Index length, Index block) {
  return tarn::Domain{length}.distributed(tarn::Distribution::block, {block});
}

struct Transfer {
  Transfer(Index job, Index step) {
    std::mt19937 random(step * kJobs + job);
    for (Index* value : {&from, &to, &amount}) *value = static_cast<Index>(random() % kAccounts);
  }

  Index from = 0;
  Index to = 0;
  Index amount = 0;
};

struct Bank {
  // Gives false if the step was skipped. Both jobs use the same names, as different users.
  bool run(Index job, Index step) const {
    return tarn::step(tarn::named(fmt::format("transfer {}", step)), [&] {
      const Transfer transfer(job, step);
      checking(transfer.from) += -transfer.amount;
      savings(transfer.to) += transfer.amount;
      counts(job) += 1;
    });
  }

  void audit() const {
    std::vector<Index> debits(kAccounts);
    std::vector<Index> credits(kAccounts);
    const std::vector<Index> steps = counts.get();
    for (Index job = 0; job < kJobs; ++job) {
      for (Index step = 0; step < steps[job]; ++step) {
        const Transfer transfer(job, step);
        debits[transfer.from] -= transfer.amount;
        credits[transfer.to] += transfer.amount;
      }
    }
    require(checking.get() == debits && savings.get() == credits,
            "the balances are those of exactly the steps that were counted");
  }

  tarn::Array<Index, 1> checking = tarn::open<Index, 1>("checking");
  tarn::Array<Index, 1> savings = tarn::open<Index, 1>("savings");
  tarn::Array<Index, 1> counts = tarn::open<Index, 1>("counts");
};

std::string note_name(Index note) { return fmt::format("notes/{:08}", note); }

void write_note(Index note) {
  if (tarn::list(note_name(note)).empty())
    tarn::create<Index>(note_name(note), in_blocks(kNoteLength, 256));
  tarn::open<Index, 1>(note_name(note)).put(std::vector<Index>(kNoteLength, note));
}

void create() {
  tarn::create<Index>("checking", in_blocks(kAccounts, 256));
  tarn::create<Index>("savings",
                      tarn::Domain{kAccounts}.distributed(tarn::Distribution::cyclic, {256}));
  tarn::create<Index>("counts", in_blocks(kJobs, 1));
  for (const char* name : {"checking", "savings", "counts"})
    tarn::share(name, tarn::kEverybody, tarn::Right::write);
  write_note(1);
}

[[noreturn]] void transfer(Index job) {
  const Bank bank = insist([] { return Bank(); });
  for (Index step = 0;; say(++step)) insist([&] { bank.run(job, step); });
}

// A note is removed only once the next is written.
[[noreturn]] void churn() {
  for (Index note = 2;; say(note++)) {
    insist([&] { write_note(note); });
    insist([&] { tarn::remove(note_name(note - 1)); });
  }
}

void check_notes() {
  const std::vector<tarn::Description> notes = tarn::list("notes/");
  require(notes.size() == 1 || notes.size() == 2, "there are one or two notes");
  const std::vector<Index> values = tarn::open<Index, 1>(notes[0].name).get();
  require(
      note_name(values[0]) == notes[0].name && std::ranges::count(values, values[0]) == kNoteLength,
      "the older note is whole");
}

// Runs the job again from its start, and prints how many of its steps had been saved.
void resume(Index job) {
  if (job == 0) check_notes();  // They are the operator's.
  const Bank bank;
  bank.audit();
  const Index saved = bank.counts(job);
  constexpr Index kFurther = 10;
  for (Index step = 0; step < saved + kFurther; ++step)
    require(bank.run(job, step) == (step >= saved), "just the saved steps are skipped");
  require(bank.counts(job) == saved + kFurther, "each step is saved once");
  bank.audit();
  say(saved);
}

}  // namespace

int main(int count, char** words) {
  if (count < 2) return 2;
  const std::string_view role = words[1];
  const Index job = count > 2 ? std::stoi(words[2]) : 0;
  if (role == "create") create();
  if (role == "transfer") transfer(job);
  if (role == "churn") churn();
  if (role == "resume") resume(job);
}
