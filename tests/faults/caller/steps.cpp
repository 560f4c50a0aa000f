// Steps: plain, exclusive, named and overlapped.
#include "faults/caller/operations.hpp"

namespace tarn::faults {
namespace {

constexpr int kOverlapped = 3;

// Two loops with an element write between them, and reads at none, some or all of the joins.
class Script {
 public:
  Script(Actor& actor, const Table& table, const Table& other, const Table& source,
         const Notebook& notebook)
      : source_(source),
        notebook_(notebook),
        first_(RowChange::draw(actor, table)),
        second_(RowChange::draw(actor, other)),
        row_(actor.below(kRows)),
        value_(actor.unique()),
        reads_(actor.below(12)) {}

  Accesses writes() const {
    Accesses all = first_.accesses();
    all.push_back(element_write());
    append(all, second_.accesses());
    return all;
  }

  // Gives its reads and writes in order.
  Accesses run(const std::optional<ReceiptSlot>& slot) const {
    const Table& table = first_.table;
    Accesses all;
    if ((reads_ & 1) != 0 && reads_ < 8) {
      all.push_back(history::read(table.cell(row_, kCounter), table.grid(row_, kCounter)));
    }
    first_.run(slot);
    append(all, first_.accesses());
    table.grid(row_, kRegister) = value_;
    all.push_back(element_write());
    if (reads_ == 2 || reads_ == 3) append(all, read_by_reduce(table));
    if (reads_ >= 8) append(all, read_into(notebook_, source_, value_));
    second_.run(std::nullopt);
    append(all, second_.accesses());
    if (reads_ == 4) append(all, read_by_get(second_.table));
    return all;
  }

  StepOptions locks() const {
    StepOptions written = exclusive(first_.table.grid, second_.table.grid);
    if (reads_ < 8) return written;
    return written | exclusive(source_.grid, notebook_.copy, notebook_.sums, notebook_.lookups);
  }

  // One that reads nothing must merge with other programs' writes, and never conflict.
  bool reads() const {
    const auto reads_rows = [](const RowChange& change) {
      return change.kind == RowChange::Kind::kReadAndAssign;
    };
    return (reads_ != 0 && reads_ != 6) || reads_rows(first_) || reads_rows(second_);
  }

 private:
  static void append(Accesses& all, const Accesses& more) {
    all.insert(all.end(), more.begin(), more.end());
  }
  history::Access element_write() const {
    return history::write(first_.table.cell(row_, kRegister), value_);
  }

  Table source_;
  Notebook notebook_;
  RowChange first_;
  RowChange second_;
  Index row_;
  Value value_;
  Index reads_;
};

StepOptions options_for(const Attempt& attempt) {
  return {.name = attempt.call, .is_deferred = is_deferred(attempt)};
}

void expect_saved(Attempt& attempt, bool saved, Accesses accesses) {
  if (!saved) attempt.wrong = "a step was skipped, though none of its name had been saved";
  attempt.operation.accesses = std::move(accesses);
}

// Gives whether it was saved.
bool perform_script(Actor& actor, const Tables& tables, const Table& table,
                    const Notebook& notebook, Attempt& attempt) {
  const Table& other = tables.tables.at(actor.below(kQuietTable));
  const Table& source = tables.tables.at(actor.below(kQuietTable));
  const Script script(actor, table, other, source, notebook);
  const bool locks = actor.below(2) == 0;
  attempt.operation.label = (locks ? "exclusive " : "") + attempt.operation.label;
  attempt.operation.accesses = script.writes();
  const ReceiptSlot slot = actor.receipt_for(attempt, tables);
  return perform_step(
      actor, attempt, locks ? script.locks() : StepOptions{}, [&] { return script.run(slot); },
      !locks && script.reads());
}

}  // namespace

std::string name_for(const Attempt& attempt) { return "step " + std::to_string(attempt.number); }

bool perform_step(Actor& actor, Attempt& attempt, const StepOptions& locks,
                  const std::function<Accesses()>& closure, bool may_conflict) {
  const auto call = [&] {
    Accesses accesses;
    const bool saved = step(options_for(attempt) | locks, [&] { accesses = closure(); });
    expect_saved(attempt, saved, std::move(accesses));
  };
  return actor.perform(attempt, call, may_conflict);
}

// Settling their names does the work of receipts, of which an actor can have only one in doubt.
bool perform_chain(Actor& actor, std::span<Attempt> attempts,
                   const std::function<Accesses(std::size_t)>& closure, bool may_conflict) {
  std::vector<Accesses> accesses(attempts.size());
  std::vector<Saving> saves;
  std::exception_ptr refusal;
  for (std::size_t k = 0; k < attempts.size() && !refusal; ++k) {
    Attempt& attempt = attempts[k];
    attempt.call = name_for(attempt);
    actor.begin(attempt);
    try {
      saves.push_back(step_async(options_for(attempt), [&] { accesses[k] = closure(k); }));
    } catch (const Error&) {
      refusal = std::current_exception();
    }
  }
  // An error is judged by its time, so it is recorded before the earlier steps are awaited.
  const auto refuse = [&] { std::rethrow_exception(refusal); };
  bool all_saved = !refusal || actor.finish(attempts[saves.size()], refuse, may_conflict);
  for (std::size_t k = 0; k < saves.size(); ++k) {
    const auto call = [&] { expect_saved(attempts[k], saves[k].wait(), accesses[k]); };
    all_saved &= actor.finish(attempts[k], call, may_conflict);
  }
  return all_saved;
}

void run_step(Actor& actor, const Tables& tables, const Table& table, const Notebook& notebook) {
  Attempt attempt = actor.plan("step");
  perform_script(actor, tables, table, notebook, attempt);
}

void run_named_step(Actor& actor, const Tables& tables, const Table& table,
                    const Notebook& notebook) {
  Attempt attempt = actor.plan("named step");
  attempt.call = name_for(attempt);
  if (!perform_script(actor, tables, table, notebook, attempt)) return;

  const RowChange change = RowChange::draw(actor, table);
  Attempt again = actor.plan("named step again");
  actor.perform(again, [&] {
    if (step(named(attempt.call), [&] { change.run(std::nullopt); })) {
      again.wrong = "two steps of one name were saved";
    }
  });
}

void run_overlapped_steps(Actor& actor, const Table& table, const Notebook& notebook) {
  std::vector<Script> scripts;
  std::vector<Attempt> attempts;
  for (int k = 0; k < kOverlapped; ++k) {
    scripts.emplace_back(actor, table, table, table, notebook);
    attempts.push_back(actor.plan("overlapped step", scripts.back().writes()));
  }
  perform_chain(
      actor, attempts, [&](std::size_t k) { return scripts[k].run(std::nullopt); }, true);
}

}  // namespace tarn::faults
